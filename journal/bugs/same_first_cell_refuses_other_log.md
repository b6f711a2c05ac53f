# same_first_cell_refuses_other_log

**Found by:** a model testing the clients and connectors.

**How it showed:** A .tns file was refused because another began at the same index.

**Cause:** A name leaves out the last field, and a rival needed an equal first entry.

**Fix:** A first entry that differs only in a count from the last field makes a rival, unless later batches match, or another
column gives the count that was sent.

**Test:** `tests/ingest/test_ingest_matching.py`, `test_tensor_files_that_begin_at_one_index`.

**Cost:** None.
