# hosts_with_tags_pass_memory_limit

Found by a model that tested 0.8.0. With 860 tags on one network, eight readers of `POST /v1/hosts` took an empty node to 525 MB of 250.

- **Cause.** The whole reply was built as JSON values, in an ordinary read.
- **Fix.** It is streamed a host at a time, as a long list. The script's node peaks at 18 MB. See [the memory of requests](../memory-of-requests.md).
- **Test.** `tests/memory/test_crowds.py`.
