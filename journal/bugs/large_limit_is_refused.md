# large_limit_is_refused

**Found by:** a threat hunt on 0.8.0.

**How it showed:** `query --limit 20000` and Python's `limit=20000` got 413 and no row on a result that is too large to keep, although 10,000 was answered.

**Cause:** `limit` is both the size of a page, which is at most 10,000, and the number of first rows that a node keeps of such a result. The clients had no way to say the larger number, and sent none.

**Fix:** they send it as `first`. To let `limit` be larger would have turned a documented 400 into a short page. To keep a million rows whenever the page is full would have slowed queries that want only 10,000.

**Test:** `tests/queries/test_query.py` asks both clients for 25,000 rows of such a result.
