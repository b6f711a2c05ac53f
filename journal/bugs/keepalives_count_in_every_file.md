# keepalives_count_in_every_file

Found by a model that tested 0.8.0. 40,000 idle connections in four piped files counted 61,696.

- **Cause.** Beyond the roster's room a keep-alive was unknown, and it waited only 256 rows for the answer that shows it to be no probe.
- **Fix.** It waits 32,768 rows. With no answer at all, it is [unsure where open connections were forgotten](../forgetting-becomes-doubt.md).
- **Test.** `test_a_keep_alive_waits_for_an_answer_that_lies_far_below`.
