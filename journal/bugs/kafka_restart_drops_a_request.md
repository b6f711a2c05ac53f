# kafka_restart_drops_a_request

Found by a model that tested the clients. A reply between like ports had been stored, the consumer restarted, and then the request came. It was stored nowhere, where with no restart it is unsure.

- **Cause.** The restart reads its context again with no pauses. So the reply still waited, and the request took its place, above the cursor.
- **Fix.** A cursor says how far the partition had been read when its flows were settled, and the next reader ends their waits there. The offset lies in a field that 0.8.0 ignores, so both releases can share a group. To end the waits at the cursor itself would be wrong, since rows below it may have settled them.
- **Limit.** A second run on a file has no such field. It says that some rows now give other flows than were sent.
- **Test.** `Stream.ARequestThatComesAfterARestartIsUnsure`.
