# python_nan_in_list_is_not_missing

**Found by:** a model testing the clients and connectors.

**How it showed:** A NaN count in a list raised `Error` with 400, not `ValueError`. `[pd.NaT]` raised an error that named no column. Nothing was stored.

**Cause:** Only pandas' own columns were asked what they lack. In a list, only `None` counted as missing.

**Fix:** NaN, NaT and NA are missing values in a list or an array too.

**Test:** `test_a_missing_value_is_refused_by_column_and_row` in `tests/api/test_python_client.py`. It takes over four cases that accepted the old errors.
