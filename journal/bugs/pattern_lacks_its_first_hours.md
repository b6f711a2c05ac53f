# pattern_lacks_its_first_hours

Found by a model that tested 0.8.0. A pattern was seen from hour 5 to 9, but had two hours and 6 flows of 15.

- **Cause.** Its figures counted a fibre only in the hours in which that stood out.
- **Fix.** Each search recounts the cells between a pattern's labels. The command and the console now say "about" of a count that comes from a sample. See [patterns-from-cells.md](../patterns-from-cells.md).
- **Test.** `AnyFeed.GivesThePatternsOfOneLoadWithTheFiguresOfTheirCells`.
