# asa_named_zone_is_ignored

**Found by:** a model testing logs.

**How it showed:** `00:00:05 EST` was read as UTC, with exit 0.

**Cause:** A syslog time ended at the first blank behind it.

**Fix:** A zone and a year behind the time are part of it. A name such as CST stands for several zones, so it must be one that `--time-zone` has. The row is otherwise broken.

**Cost:** Such logs now need `--time-zone`. An ASA's zone may have any name, and only about 60 are told from a host's.

**Test:** "named zones", "a named zone", "another zone" in `tests/exporters/test_syslog.py`.
