# history_stays_a_bin_behind

Found by `Archived.AMonthInOneGoPassesThroughAWindowOfADay`, when a trial change made an idle leader sleep and the hours came in another order. The history kept 721 hours for 720, and would have until the next bin came. No row was lost.

- **Cause.** The history's end lagged when the window's last filing began, so that filing did not carry it to the window's new end. The check after the filing found that it could go there, but moved it only as far as the window had come, since the window moves after that check. It then compared it with that old end, saw no lag, and called for no further check.
- **Fix.** It compares the history's end with the window's end after the move. A steady feed gets no further check, since its filings move both.
- **Wrong guess.** The rules for gaps. A trace of each check showed that they gave the right end.
- **Test.** `Archived.AGapThatEndsDuringTheLastFilingLetsTheHistoryCatchUp`.
