# A sealed file with wrong content crashes a read of cells

**Open.**

**How it shows:** The fuzz target `sealed_file` ends with a wild read in `ExtentCursor::refill` (`tensor/walk.cc`), under `CellStore::find`. It took under 36 s at about eb012067.

**Likely cause,** from reading only: a store binds only the labels that its part of a file names. A page that claims to lie inside the tile, and names another source, then has a source with no index, which `refill` looks up.
The address fits that: it lies six times `Dictionary::kAbsent` bytes past another pointer in the registers. The input is a valid file that the fuzzer changed, with checksums turned off. On a node such damage should fail a checksum first, and we have not seen the crash with a file that a node wrote.

**To try:** throw `kCorrupt` there, and in the other passes, if a page that is not an edge names a label with no index.

**Test:** after `./dev fuzz 1`, run `build-fuzz/fuzzer --target=sealed_file journal/bugs/forged_sealed_file_crashes.bin`.
