# resealing_never_ends

Found by a seed of the simulation. Two idle nodes saved every 0.15 s for ever, and two later bins were never sealed.

- **Cause.** A recovery restored an overlay whose cells a sealed file already had, so they lay in memory as changes of nothing. That had the period sealed again, which gave the very same file. A store left alone the tiles that used that file, so the changes stayed, and the next save began anew. Entries with a count of zero do the same.
- **Fix.** A file is swapped in again if it was saved with a later stamp than the store's extents of it have.
- **Test.** `Sealing.ChangesThatCameToNothingHaveABinSealedAgainOnlyOnce`.
