# relay_echo

**How it showed:** On 32 idle nodes, `init` after 8 s gave 2.0 busy cores and nine times the traffic, against 0.8.

**Cause:** A node copies its replies to a peer whose messages have lately come by a carrier. Copied replies counted too. A follower's acknowledgements and the leader's answers to its barriers are both replies, so the two kept each other copying for ever.

**Fix:** Only a request asks for copies (`consensus/relay.cc`).

**Test:** `test_idle.py::test_nodes_that_waited_long_to_be_founded_stop_copying_their_messages`, which fails on 0.5.0.
