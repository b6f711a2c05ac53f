# late_flows_of_known_cells_never_count

Found by a model that tested 0.8.0. 5,000 late guesses in a cell that existed made no pattern.

- **Cause.** Late rows were noticed only by the number of cells.
- **Fix.** Each round tells the search which bins it has changed. See [patterns-from-cells.md](../patterns-from-cells.md).
- **Test.** `AnyFeed.GivesThePatternsOfOneLoadWithTheFiguresOfTheirCells`.
