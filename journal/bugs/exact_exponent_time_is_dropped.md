# exact_exponent_time_is_dropped

**Found by:** a model trying to break the fixes to `ingest`.

**How it showed:** Exact times such as Java's `1.7672256E9` were broken rows.

**Cause:** Any exponent with under nine digits counted as rounded.

**Fix:** Only a signed exponent with under eight digits does, as awk and printf write it.

**Test:** `test_a_log_is_read_rightly` in `tests/exporters/test_exporters.py`. Times as short as `1.7672E9` are [taken as exact too](java_round_time_refuses_resend.md).

**What is left:** Go signs its exponents, so a time of Go's that ends in 000 is still reported as broken.
