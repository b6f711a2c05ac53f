# `false` covers a sweep that is added to a held scan

- **Found by:** A model trying variants of [its own fix](small_sweep_replaces_held_scan.md).
- **How it showed:** With no window, a held scan that was marked `false` kept that verdict when its source later swept another network on the same port. Before, the sweep replaced it under a new id.
- **Cause:** The sweep is now growth of a listed scan, which is judged again only if it has new hosts and new ports at once.
- **Fix:** A held scan is judged as an ended one is.
- **Test:** `test_false_does_not_cover_a_sweep_that_is_added_to_a_held_scan` in `tests/findings/test_triage.py`.
