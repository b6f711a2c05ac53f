# A review of the tests that changed since 0.4.0

A model reviewing the tests, which had written none of these changes, compared them with 81bd249.

## Made strict again

| Test | Was the old one wrong? | Now |
|---|---|---|
| `Storage.RotBeforeTheLastWriteShowsWithNoWitness` | Yes. Rot in the last write now shows if its mark survived. But the new one skipped that case. | It demands the exact outcome in all 200 seeds. |
| The simulation's one version for a batch | Yes. It demanded a number that a resume had skipped. But the new one took any number up to the jump's end. | The later number must be the first after the jump, and the earlier one must lie inside it. |
| The simulation's refused pins | Yes, since pins now take disk. But any refusal that said "disk" passed. | A disk must have been filled. |
| `test_rolling_upgrade.py` | Only when the older build is 0.4.0, which stops at the control file's format. | It demands that whole cause. |
| `Http.StalledUploadsGiveWayWhenMemoryIsShort` | Yes, it raced. But two stalled uploads can cut each other with no newcomer. | The lone upload is back as a second test. |
| `Traps.ANodeThatLagsGivesNoCellsOfAnOlderVersion` | Yes. It sent to a leader that its own cuts had sidelined, which 0.4.0 may do too. But a rest of 15 s was put between all cuts. | It waits only while the leader is sidelined, and fails without its fix. |
| A refused first batch on a node of 64 MB | No. It was replaced by cases with 100 MB and few labels. | It is back in `test_unread_batches.py`, and passes. |
| A large log on a partly full node | Not today: it passed 15 of 15 runs. Its replacement's rows take no room. | It is back in `test_large_batches.py`. |

## As strict as they can be

- `AFixedAddressWinsOverAStoredOne` tested an option that is gone. `test_copies.py` checks that a moved copy never calls its stored addresses.
- The case of `ChoiceTest` moved to `CapacityTest`, with the rule.
- `gate_test.cc` demanded the credit for usual traffic that [broke the promise](gate-bound.md). Each new case closes the gate at least as soon.
  `Waiting.ANewTeamForgets…` now clears that stricter gate first, and still checks that a new team does not close it.
- A beacon of 4, 13, 11 was [against the manual](bugs/two_hour_visit_is_a_beacon.md). Tests that sent a token in the clear, a date in 1970, or other times as a resend, relied on bugs.
- `Random` checks every promise in twice the seeds. Its demand for rare events is easier to meet in 400, but one of them is also forced 15 times.
- `Room` waits until the others know of a removal before it wipes the leader. Without that the cluster stalls: the removed node and the wiped one
  are two faults among the old four. The guarantees of 0.4.0 already ask for a quorum of both memberships in that moment.

## Not fully strict

T1, T2, T3, T5 and T8 are strict again, though in T1 and T2 an operator now resumes a lone voter after its reboot. These are not:

- [T4](bugs/T4.md) excuses unknown staleness after a power loss on every node, which is a known issue.
- [T6](bugs/T6.md) forbids 503 only in the tests that pass `only_planned_stops`.
- [T7](bugs/T7.md): pressure, backlogs, the long test of relays and the soak still run only on request.

With 0.4.0 as the older build, `test_rolling_upgrade.py` failed one run of three. A node that had just gone back to 0.4.0 did not know its staleness, which is that release's K31.

## Fixes that were undone, to see their tests fail

| Fix | Result |
|---|---|
| `changes?since` a later version | `Api.GivesEachFailureItsStatus` fails. It now has the 410 for a skipped version too, and fails without that. |
| The witness's old form | Its test in `storage_test.cc` fails. |
| The stand-in writer of a pin | `keeper_test.cc` fails, but never runs the keeper. A new test in `test_room_for_failures.py` fails if the keeper ignores the choice. |
| Early hosts after a restart | The unit test fails, but sets the flag itself. `test_early_hosts.py` restarts a node, and fails if the engine does not set it. |
