# dial_under_way_reaches_replaced_machine

Group 4.5. Found by a model testing wide clusters. A frozen machine held handshakes open, woke after its replacement, and kept those links.

The cause and the fix are those of [replaced_machine_keeps_its_links](replaced_machine_keeps_its_links.md). Queued messages wait for the next dial.
The test is `TcpNetworkTest.ADialUnderWayFollowsANewAddress`.
