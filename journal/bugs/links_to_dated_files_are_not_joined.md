# links_to_dated_files_are_not_joined

**Found by:** a model testing the clients

**How it showed:** `yesterday.csv` and `today.csv` were links to two dated files in another folder. The second half of a line that was split between them was stored as a flow, with exit 0.

**Cause:** A link belonged to its target's log only if that log had an undated live file, or lay in the link's folder.

**Fix:** In a run without `--follow` it belongs there also otherwise, unless its own name joins it to another file of the run. A follower of a link reads the end of the dated file before the target, and does not send that file. The names must agree up to the date. Without that, the half line at the end of `fw-10.0.0.1.csv` took the first row of `fw-10.0.0.2.csv`. Names that differ only behind a date are joined, as they are in a folder.

**Tried:** A follower joined links as a plain run does. That mended two followed links, but the logs behind them were no longer live. `fw-10.0.0.1.csv` is named as a rotated file too, and its truncation with no copy then lost a row with exit 0. It was undone.

**Still open** for a follower that is given the earlier file too, by a link or by its name. Follow the folder of dated files alone, or only the newest link.

**Test:** `test_links_to_dated_files_are_joined`, `test_a_link_is_not_joined_to_another_sensors_half_line` and `test_a_followed_link_goes_on_from_the_dated_file_before` in `tests/test_ingest_watching.py`. `test_followed_links_to_dated_files_are_joined` is expected to fail, and `test_followed_links_to_two_sensors_logs_are_both_live` guards against the failed fix.
