# large_fleets_are_listed_as_beacons

**Found by:** `bench/findings_accuracy.py --seeds 331 --rank 8`, after the fix of [beacon_with_many_callers_is_missed](beacon_with_many_callers_is_missed.md).

**How it showed:** Beside its six planted beacons, the run listed three harmless fleets. The manual of 0.4.0 reports no false finding on that stream.

**Cause:** They meet the rule, which allows a destination 2 other fibres plus one for every four steady callers. 0.4.0 passed over them only by a cap of 50 other fibres, which its manual did not state, and which hid real beacons too.

**The rules that we tried.** We counted the rows of the standard stream by brute force, on seeds 331 to 333 with 145 million entries in 8 hours, and judged each server after every bin from the third.
They hold 17 fleets of 100 to 3,200 agents, and 3 botnets of 50. A fleet's server has 490 to 590 other fibres after 8 bins, on 84 to 119 ports.

| A further condition | Fleets ever listed, of 17 | Planted botnets, of 3 | What it lets an attacker do |
|---|---|---|---|
| None | 6 | 3 | |
| At most 50 other fibres | 0 | 3 | Use a server that 51 others visit |
| Other fibres on other ports: 2, and one more for each 100 callers | 0 | 3 | Have three bots touch a second port |
| The other fibres have at most 20 ports | 0 | 3 | Use a server that anyone has scanned |
| At most 500 callers | 0 | 3 | Infect 501 hosts |

Each looks perfect, but only because the generator gives its botnets 50 bots and a server that nothing else calls. The last column is by construction, and was not run.

**No rule can exist.** The generator makes a fleet and a botnet with the same code: some hosts, one server, a period and a jitter. So there are two pairs of histories with the same cells and opposite right answers:

1. 800 agents poll a vendor's public server, or 800 bots poll that server after it was broken into.
2. 50 agents poll a private server that nothing else calls, or 50 bots poll theirs.

Whatever a rule says of one member of a pair, it says of the other. The conditions above turn the first pair from two listed into two missed, and do nothing for the second.
A longer history would not settle it either: an agent is rolled out on some day too, and a botnet may be older than the cluster. What differs is who owns the server, and flows do not say that.

**How it ended:** The rule stays, since one known-good entry removes a fleet for good and nothing recovers a missed botnet. It is a limit in the manual, and no longer a known issue.
