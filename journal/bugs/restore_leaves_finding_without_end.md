# restore_leaves_finding_without_end

**Found by:** a model writing tests of the open bugs

**Showed:** A scan opened after a backup. After the restore, the webhook got a later scan but no `ended` for that one. Nor did it hear of an end that the cluster had forgotten, or of one that the restore had undone.

**Cause:** The forwarder passed on only events that the cluster still had.

**Fix:** When the cluster lacks the last delivered event, or has forgotten the next, the forwarder compares the findings that are open at the receiver with the cluster's, and sends the difference. The list lags the events, so the kept events decide, and the list only where there are none. A finding with a later event is left to that.
The cluster no longer has the labels of such a finding, so a file beside the bookmark keeps a short form of each open one. It is appended to, since the bookmark is rewritten after each event.
A forgotten end takes a forgotten id. The others take ids from the middle of the restore's jump.

**Cost:** A line on disk for each open finding. A comparison reads all kept events.

**Tests:** `test_a_webhook_hears_what_a_restore_undoes` in `tests/backup/test_lineage.py`, and `test_each_finding_ends_once_although_an_end_is_forgotten` in `tests/alerts/test_delivery.py`

**A second cause:** If the cluster was resumed after its backup, and the forwarder was stopped during the restore, no id of the restored cluster named the last bookmark. A bookmark now has its lineage. A forwarder that starts looks for the last one written under the same name, and goes on as if it had kept running. The case `True-True` of the first test shows it.
