# scattered_calls_pass_memory_limit

**Found by:** a tester of the receipts. It is open, and 0.8.0 has it too.

**How it showed:** 60,000 sources each called some hundred scattered hosts once, in batches of 40,000 rows, as in a worm's outbreak. A lone node at rank 16 with a limit of 200 MiB reached 286 to 452 MiB, in three runs of three. 0.8.0 reached 336.

**Cause:** not traced. In one run each peak ended 6 s before a full survey did. The control, in which each source makes only a few calls, stays within the limit, but is full after six batches and so shows little.

**Test:** none yet.
