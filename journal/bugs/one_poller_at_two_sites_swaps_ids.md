# one_poller_at_two_sites_swaps_ids

Found by a model that tested 0.8.0. One public host polled a pool at two sites. Three scans at a third site then took each other's ids and lost their triage, and the poller was listed once more at each full survey.

- **Cause.** The two moving beacons have one subject, and the comparison numbered candidates by the size of a map. After a repeated subject, each got the next one's finding. The survey's list of a moving beacon's addresses also held only one site's, and only one of two returning beacons got its old case.
- **Fix.** A moving beacon is known by its site too, candidates are numbered by their place, and a second finding with one identity is ended. The subject itself stays as it is, since stored cases and the old log's records are keyed by it. At level 9, and when an older backup is restored, each case whose id has gone to another subject is joined to that of its own subject's finding, and so is a duplicate's. Ids that were swapped stay as they are now, since analysts have seen those too. After a rolling upgrade of a cluster that had the bug, nine findings became five, and all four triaged ones showed their notes.
- **Test.** `BookTest.OnePollerAtTwoSitesIsTwoFindingsAndMovesNoId`, `BookTest.TheDuplicatesOfAnEarlierReleaseEnd` and both of `TriageBookTest`.
