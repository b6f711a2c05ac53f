# K18

Open. After a power loss an election needs every voter, so nodes that lose half of their packets block it until `resume`.

Longer waits were tried in the simulation, with 4 lossy nodes of 9 and 25 reboots each:

| Change | Loss of 40% | Loss of 50% |
|---|---|---|
| A canvass that needs every voter yields to nobody, and it and the vote wait 64 s | 6 published within 10 minutes | None |
| They, and the leader's first commit, wait 256 s | All, in 66 to 200 s | 3 published within 300 s |

Neither comes near the trap's 90 s, and both let one bad candidate hold the others up for longer, so neither was kept. At such loss a connection
carries only a few messages, and three exchanges with every voter must each succeed. A fix needs fewer exchanges or another transport.
