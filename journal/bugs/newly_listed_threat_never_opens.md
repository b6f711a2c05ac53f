# newly_listed_threat_never_opens

**Found by:** a tester of 0.8.0's feeds, with `end_is_lost_when_threat_list_changes`. [The table of networks](../networks.md) had already noted a third form: a beacon that ripens past `--min-score`.

**How it showed:** `forward --tag threat --type opened` sent nothing for a scanner that joined the threat list during its scan. A scanner that left the list never got its `ended`. A webhook with a least score never heard of a beacon, whose score rises with its age.

**Cause:** the cluster guessed what a receiver had been told, by running today's filter over a finding's old events. That is right only if a finding's standing in a filter changes at its events and nowhere else. A new table and a rising score both change it in between.

**Fix:** the forwarder already keeps the set of findings that are open at its receiver, so that set now decides.

- A `grew` of a finding outside the set is its opening.
- The ends of findings in the set are read from the unfiltered events, in a short form.
- The filtered list is compared with the set, at most every 10 s and for a tenth of the time. A finding that is listed and not open is sent as `opened`.

| The id of such an opening | Outcome |
|---|---|
| The finding's own, as after forgotten events | A finding that had been delivered, ended and opened again would be dropped as a repeat. Not built |
| One from the gap between ids | Only a restore leaves a gap that is sure to be free. Not built |
| **That of the finding's last event** | The receiver never got it, or the finding would be open. Reading that event also shows whether the list, which lags, still names a finding that has ended |

Putting every end that fails a filter into `other_ends` would have been one line in the server. It mends only the ends, and hands a site's filter the ends of all other sites.

A tester of the fix found two gaps. We had compared the list only after a poll with no event, which a busy cluster never has (`newcomer_starves_on_a_busy_cluster`); it now goes by the clock alone. And a bound token cannot see the end of a finding whose host has left its site (`bound_forwarder_never_ends_a_moved_host`). An open finding that is neither listed nor has any visible event now ends as `forgotten`, under an id that no event has.

**Test:** `tests/alerts/test_alert_filters.py` draws four threat lists and four rounds of scans, and lets a beacon ripen. Both tests fail on 0.8.0, and two more cover those gaps. Two mocks in `test_delivery.py` had to follow: one now has a list of findings, and the other filters only when asked to.

**Cost:** a filtered forwarder with open findings also reads all events in their short form.
