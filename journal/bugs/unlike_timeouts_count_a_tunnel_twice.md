# unlike_timeouts_count_a_tunnel_twice

Open. Found by a model that tested feeds of several routers, and 0.8.0 has it too. Two routers with active timeouts of 120 and 300 s report 20 UDP flows of 320 s in one complete file. 40 count, and none is unsure.

- **Cause,** from reading. `extend` in `repeats.cc` ignores a record that starts before the connection's last one, though it ends later. That router's next record then lies over 5 s past the connection's end, and begins a new one.
- **Fix.** None has been tried. Such a record should move the connection's end, and the untidy feeds should copy long flows too.
- **Test.** `tests/known_issues/test_unlike_timeouts.py`, which is expected to fail.
