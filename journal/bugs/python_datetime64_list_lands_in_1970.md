# python_datetime64_list_lands_in_1970

**Found by:** a model testing the clients

**How it showed:** A list of `numpy.datetime64` in days, hours or minutes was acknowledged, and stored in 1970.

**Cause:** Only an argument that had a time type itself was converted to seconds. The raw ticks of any other passed for
seconds.

**Fix:** The conversion is made where the ticks are taken, so it holds for lists, categories and arrays of objects. A
column of times is refused as `count`.

**Test:** `tests/api/test_clients.py`, `test_python_times_are_stored_whatever_holds_them`.
