# unlike_timeouts_count_a_tunnel_twice

Found by a model that tested feeds of several routers, and 0.8.0 has it too. Two routers with active timeouts of 120 and 300 s report 20 UDP flows of 320 s in one complete file. 40 counted, and none was unsure.

- **Cause.** `extend` in `repeats.cc` ignored a record that starts before the connection's last one, though it ends later. That router's next record then lay too far past the connection's end, and began a new one.
- **Fix.** The record that reaches furthest is the connection's last.
- **Test.** `tests/exporters/test_unlike_timeouts.py`. The untidy feeds now copy long flows too, which showed [more](../late-records.md).
