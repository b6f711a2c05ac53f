# repeated_local_hour_is_guessed

**Found by:** a model testing the clients

**How it showed:** With `--time-zone`, both passes of the hour in which clocks go back were stored in the first one's
bin.

**Cause:** The earlier of the two moments was always taken.

**Fix:** Such a row is broken, and its message says to export that night in UTC. The order of rows cannot decide it:
flows are logged when they end, and a file may begin inside that hour.

**Test:** `tests/exporters/test_exporters.py`, "the hour that repeats".

**Cost:** A log in local time lacks those two hours until they are sent in UTC.
