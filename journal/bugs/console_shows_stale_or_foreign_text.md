# console_shows_stale_or_foreign_text

**Fixed.** The tests are in `tests/console/test_console_truth.py`.

| It showed | Cause | Fix |
|---|---|---|
| "No such cell" after new data, however often Ask was pressed | A form set the page's address, and the browser does nothing for the same one. The search box and links had that too. | Going to the present address makes every card read again. |
| Old counts with no note, on a page of several cards | Only the card that was read last had its note kept up. | Each has. |
| "32 of 32 findings" for 40 | The reply's `findings` counts those in a component. | The total adds `left_out`. |
| A "Busiest" hour that was not | It was the component's strongest, which goes by logarithms and so favours many cells over many flows. | A query of each row's cells gives the hour with the most flows. |
| A revoked analyst's draft, to the next who signed in | The page and the tab's storage outlasted the token. | A refused token clears the page. None is made until the node has named the caller, and drafts of another name go first. |
