# asa_denials_106010_are_left_out

**Found by:** a model testing logs.

**How it showed:** A port scan that an ASA logged as 106010 was left out as other records, with exit 0.

**Cause:** The table of messages had 12 ids.

**Fix:** It also has 106010, 106011, 106014, 106102, 106103 and 710005, connections of SCTP and with state bypass, and an access list's first hit on a permit. The forms were checked against public samples and copies of Cisco's list, except for 106011, 106102, 106103, 302303 and SCTP's, which are from memory.

**Cost:** A permit has no id. If it is logged, a connection that uses the same ports again within 20 s counts with the one before.

**Test:** "asa's denials", "asa's other connections" in `tests/exporters/test_syslog.py`.

**Left out on purpose:** 106015, "no connection". It mostly names late packets of closed connections, from either end, so every busy server would look like a scanner.
