# overload

Found by a model reviewing the tests that changed before 0.6.0. A refusal for memory after a restart could last 120 s, and the overload test needed a limit of 110 MB and rank 64.

- **Fix.** `assert_room_for` allows 10 s again until the batch is acknowledged, and 120 s only for its version.
- With [overload_gives_no_429](overload_gives_no_429.md) fixed, `test_overload_is_refused_and_passes` has both of its earlier forms again: 600 MB and 130 MB, at rank 32. A form with new hosts was tried too, but its check took 15 GB.
