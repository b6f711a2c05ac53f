# excused_traffic_hides_other_scans

**Found by:** a tester of 0.8.0's answers. 0.7.0 has it too.

**How it showed:** an entry let a server sweep port 22 of one network. That server's scan of port 445 on 300 scattered hosts was then not listed. With no entry it was.

**Cause:** scattered probes must be most of what a source does. `Tallier::add` counted a fibre toward that total before it asked whether an entry covers it, so the excused sweep passed for ordinary traffic. The outline, which names the suspects, already left such fibres out.

**Fix:** it asks first.

**Test:** `test_an_excused_sweep_does_not_outvote_a_scattered_scan`, which fails on 0.8.0.
