# swapped_hosts_stay_routine

**Found by** a model that tested the fix for routines with new targets.

**How it showed:** a source tried port 23 of 200 scattered hosts and port 22 of 200 others. Two days later it swapped the ports, and was called routine.

**Cause:** a finding knew which hosts went with which port only by dense blocks of 256 addresses.

**Fix:** it also keeps the 16 least hashes of each port's hosts. A port is new if under a quarter of them are known, to the last revision or to the history. Only hashes that the earlier sample would have taken are compared, so a pass that has just begun is not new.

**Tests:** `test_a_scan_is_new_if_its_ports_swap_their_hosts` and `Precedent.HasTheScatteredHostsOfEachPort`.

**Left:** a swap of only some of the hosts stays routine.
