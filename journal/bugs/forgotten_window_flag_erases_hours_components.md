# forgotten_window_flag_erases_hours_components

Found by a model testing the operator's tools. One node that started once without `--retain-hours` erased the components of the history's hours.

- **Cause.** A longer window drops the packs that it takes back, and the components were in those.
- **Fix.** The root first copies each pack's components into a pack with no files, which the ledger cuts only at the history's start. A later filing keeps no second model for those bins. A book of their own would have needed its own backup, repair and expiry.
- **Cost.** One small object for each pack that is taken back. Below protocol 7 they are still lost, and a backup that is taken while the hours are in the window lacks them.
- **Test.** `test_hours_keep_their_components_through_a_longer_window`.
