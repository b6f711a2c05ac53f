# tests_take_each_others_ports

**Found by:** a model looking for tests whose results vary

**How it showed:** With several runs of pytest on one machine, `test_console.py` once found no free block of ports. Reading the search for one showed a second fault.
Beside a process that searched every 10 ms, the owner of a block could not bind its own port in 21 of 7,536 tries. A node that starts at such a moment exits.

**Cause:** There were only 25 blocks, and a worker may hold three. The search bound a block's other ports before the first, which is the one that shows it to be taken.

**Fix:** It binds the first port first, and there are 75 blocks. The owner then failed in none of 5,513 tries.

**Test:** `tests/operations/test_ports.py`.
