# named_pipe_holds_up_followed_files

**Found by:** a model testing the clients and connectors

**How it showed:** `--follow PIPE FILE` never sent the file's new rows, and exited with 0. 0.4.0 has it.

**Cause:** A pipe is read until it closes, and the next pass waits for that. The mix was refused only for the path `-`.

**Fix:** It is refused for any pipe, before a row is read. At first a socket counted as one, so one in a glob stopped the follower (`test_a_socket_among_the_paths_stops_no_follower`).

**Cost:** each pipe needs a follower of its own.

**Test:** `test_a_named_pipe_is_not_followed_beside_files` in `tests/ingest/test_ingest_watching.py`.
