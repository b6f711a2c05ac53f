# A sealed file with wrong content crashes a read of cells

Fixed. Found by the fuzz target `sealed_file`, which turns checksums off.

- **How it showed.** A wild read in `ExtentCursor::refill`, under `CellStore::find`, at about eb012067. It was never seen with a file that a node wrote.
- **Cause.** A store goes by the range that the file claims for each page, and keeps indexes only for the labels of its own cells. A cell outside its page's range, or a source out of order, is missed when the labels are shed and met by a later pass, which then follows `Dictionary::kAbsent`.
- **Fix.** An extent checks each page when it first reads it (`tensor/files/page_check.h`): its sources lie in its range, and a page that is wholly its own names only bound labels. The reader checks that the sources ascend. A query reads pages without an extent, so it checks the indexes that it is about to follow. All throw `kCorrupt`.
- **Cost.** The first read of a page decodes its sources twice more, and each page takes a byte. It was not timed.
- **Tests.** `Damage.EveryPassRefusesAPageOutsideItsRange`, `Damage.EveryPassRefusesAPageWithUnsortedSources` and `Scan.RefusesAFileWithCellsOutsideTheirPagesRange`. All three fail without the fix.
- **What we could not show.** The fuzzer's input no longer crashed the code before the fix, under the address sanitizer, nor did 295,000 further runs. We do not know why, so the cause of that one crash is still inferred. The input is now the kept case `sealed_file.cells-out-of-range`.
- **What only `verify` finds.** Wrong totals, a wrong index, and stray cells whose labels are all bound, in a query or within one source's slice. To find those in every pass would mean hashing every cell.
