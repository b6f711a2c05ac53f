# console_shows_wrong_pages

**Found by:** a model testing findings as an analyst.

**How it showed:** A port search missed scans, a finding's cells were cut in silence, a typo dropped all filters, `%` in a link stopped the page, and a component's old cells stood under a newer version.

**Cause:** Pages filtered or cut partial replies by themselves.

**Fix:** The node filters by `port`. Pages read in turns, name the version of cells, and say what is left out. They also mark components that others cancel.

**Test:** `tests/console/test_console.py`, `test_shows_all_of_an_answer_or_says_what_is_missing`.
