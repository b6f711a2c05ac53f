# merge_erases_components_set_aside

Found by a model testing the core. After a window was lengthened and shortened again, the hours that had come back lost their components 30 s later.

- **Cause.** A longer window puts those components in packs with no cells. A merge wrote packs only for the bins in which its inputs had cells. The earlier test had blocks of one bin, and did not wait for a merge.
- **Fix.** A merge also covers each bin that has components.
- **Test.** `test_components_that_were_set_aside_outlast_a_merge`.
