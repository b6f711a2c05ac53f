# csv_row_is_dropped_with_200

**Found by:** a model testing bad input and the guards

**How it showed:** A batch of three rows got 200 with two entries, when two rows in succession had a note with an
unclosed quote, or when an ignored first column began with `sep=`.

**Cause:** The second row's opening quote was taken to close the first row's, and text was allowed after it. Any line
that began with `sep=` was skipped.

**Fix:** A field of several lines must end at its closing quote, and a continuation that has the header's width, with
its quotes or without, is a row and so an error. `sep=` is a filler only with one character after it. That keeps joined
files working, which taking it only before the header would not.

**Test:** `CsvBody.TwoStrayQuotesSwallowNoRow` and `ARowMayStartLikeTheLineThatNamesASeparator` in
`src/flows/batch_test.cc`.

**Cost:** A true note of several lines gets 400 if one of its lines has exactly as many separators as a row.
