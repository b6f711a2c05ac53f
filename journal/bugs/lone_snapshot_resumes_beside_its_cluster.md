# lone_snapshot_resumes_beside_its_cluster

**Found by:** a model testing the fixes to agreement

**How it showed:** A node rebooted from a snapshot of its time alone, after its cluster had grown and removed it. Told to go on, it published without an acknowledged batch, and acknowledged one that the cluster never got.

**Cause:** [The argument](lone_node_stays_down_after_reboot.md) that no rule can see this rests on "nobody calls a removed node". That is a choice, and no law.
Also, `--trust-rebooted-disks` made a lone disk sound at once, and a sound node heeds no caller.

**Fix:** The ledger notes the address of a lone voter when it gets company. While no member has that address, the leader calls it once a second.
The call is a greeting with no id, so it works when the id has been given to another node, and cannot disturb another cluster that has taken the address. Release 0.6.0 refuses it.
Only a lone voter with an earlier log of the same cluster takes notice. It then treats the caller as any [stranger](../unseen-rollbacks.md): it remembers the call on its disk, and `resume` fails while the calls go on.
With `--trust-rebooted-disks`, a lone voter first listens as long as a `resume` does. A cluster that moves as a whole forgets the addresses, since it may be a copy.

**Cost:** One dial a second for each such address, for good. A trusted lone node starts about two seconds later after a reboot.

**What remains:** If the cluster cannot reach the node while it listens, or the snapshot starts at another address, the two runs still look the same. That is the third rollback of the guarantees.
A cluster that grew before protocol 7 does not know that it was ever alone, and calls only its members.

**Test:** `test_a_snapshot_of_a_lone_node_does_not_go_on_beside_its_cluster` in `tests/failures/test_second_history.py`. It replaces one that asserted the fork.

## Clients as witnesses

A running client knows what the snapshot has forgotten. The ledger counts the changes of the members' addresses, and a client sends back the last count and machines that it was told. A node that lacks one of those, and has a lower count, answers 503. So no running sender gives rows to a snapshot of an earlier membership, of any size, even if nobody can call it. A wrong number stops only the client that sends it.

**What failed:** The first version compared indexes of the control log, which a snapshot can overtake by writing records of its own. It failed the test.

**Test:** `test_a_snapshot_that_its_cluster_cannot_call_gets_no_rows` in `tests/backup/test_trials.py`. A client that starts at the snapshot knows nothing, so for it this is a limit, as `tests/known_issues/test_idle_senders.py` shows.
