# last_acks_count_again_in_next_file

Found by a model that tested 0.8.0. With a run for each file, 88,000 connections counted 90,498.

- **Cause.** A run handed on only 256 closed connections, and said nothing of the rest. Their last ACKs then counted as probes.
- **Fix.** Where last ACKs or copies have shown, the roster takes all that may yet have one. [What has no room becomes doubt](../forgetting-becomes-doubt.md).
- **Test.** `Untidy/PromiseTest`.
