# tns_decimal_comma_is_thousandfold

**Found by:** a model testing the clients

**How it showed:** In a `.tns` file, `2,375` was stored as 2375 beside `1,25` as 1.25. `1.#INF` was stored as 1.

**Cause:** The point was always taken for the decimal mark, and a comment began at any `#` or `%`.

**Fix:** A value with a comma that reads both ways is a broken row, as in a batch. A `#` or `%` inside a number starts
no comment.

**Test:** `tests/exporters/test_exporters.py`, "a comma before three digits" and "infinity from windows".
