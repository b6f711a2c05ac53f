# balancer_leads_running_sender_to_trial

**Found by:** a model testing restores

**Showed:** A balancer still listed a retired machine, which got a trial. Running senders gave that 40 of 160 rows while the live cluster was up.

**Cause:** The search for a survivor asked the balancer once, and could reach the trial again.

**Fix:** Behind a proxy, a client searches for 3 s, on a new connection every 20 ms. One answer of the original settles it. The Python client then leaves off for 3 s: at first its searches took all of the original's turns in a strict round robin.

**Cost:** Senders follow a restore behind a proxy 3 s later.

**What that left open:** A balancer that always gives one client the same machine hides the original, as a proxy that was turned to a restore does. A new client takes whichever cluster answers first.

**Test:** `test_a_balancer_that_also_leads_to_a_trial_gives_it_no_rows` in `tests/backup/test_trials.py`

**Closed in 0.8.0:** a restore [is born a trial](../trials.md), and the rules above are gone. `test_a_trial_behind_a_balancer_takes_no_new_clients_batch` in `tests/backup/test_trials.py` shows it.
