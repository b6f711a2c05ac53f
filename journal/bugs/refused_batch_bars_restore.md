# refused_batch_bars_restore

Found by a model testing the operator's tools. A batch that a new cluster refused with 409 kept that cluster from ever being restored into, if the batch named a site.

- **Cause.** The site got its number before the batch was judged, and a restore needs a cluster with no sites.
- **Fix.** A batch that needs new numbers is first judged by its cursor. That is the refusal which a running collector meets on a new cluster.
- **Rejected.** Letting a restore replace the numbers: a batch that is on its way may hold them, and would land in another customer's site. So a batch that gets 413, 429 or 503 still enrols its site. Its sender is about to store it in any case.
- **Test.** `test_a_batch_that_its_cursor_rules_out_adds_no_site` in `tests/access/test_sites.py`.
