# silent_callers_on_peer_port_stop_ingest

**Found by:** a model testing bad input and the guards

**How it showed:** 1,200 silent connections to each peer port took every descriptor. In the new test, 0.4.0 even stops.

**Cause:** Nothing limited callers that had not yet greeted.

**Fix:** They get a sixteenth of the descriptors, and at most 256 (`env/os/strangers.h`). When that is full, the oldest
are closed after a short grace, and the rest wait in the kernel's backlog. Closing with no grace would let a crowd of
true members cut each other's handshakes.

**Test:** `tests/access/test_guards.py`, `test_strangers_on_the_peer_port_leave_a_node_its_descriptors`, with silent callers
and with those that stop after the preamble.
