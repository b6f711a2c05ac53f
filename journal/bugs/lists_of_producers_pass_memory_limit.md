# lists_of_producers_pass_memory_limit

Found by a model that tested 0.8.0. With 30,000 producers, 200 readers of `GET /v1/producers` took a node to 590 MB of 250.

- **Cause.** Hundreds of ordinary reads ran at once, and each made three copies of all names.
- **Fix.** The list is streamed, 256 names from the ledger at a time. It has a kind of work of its own with the cursors and receipts, of which a small node runs few. See [the memory of requests](../memory-of-requests.md).
- **Test.** `tests/memory/test_crowds.py`.
