# bound_readers_pass_memory_limit

**Found by:** a tester of 0.8.0's bound tokens and sign-in.

**How it showed:** With 20,000 producers, 250 bound reads of a version's document took a node to 423 MB, with a limit of 300.

**Cause:** Each request copied the ranges of all producers, and then dropped the others'.

**Fix:** It copies only its own from the text that all requests share. The peak is 100 MB.

**Test:** `covers_test.cc` checks that selection, and `test_one_customer_cannot_take_all_threads_of_a_kind` the bound on such requests.
