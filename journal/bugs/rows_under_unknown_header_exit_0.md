# rows_under_unknown_header_exit_0

**Found by:** a model testing the fixes to the clients

**Open.** The rows under a further header whose names are not known, and in another order, are left out with exit 0. The
fix of [line_of_words_fails_whole_log](line_of_words_fails_whole_log.md) took back the failure of the file there. 0.4.0
exits with 0 too. No fix was tried.

**Test:** Its script in `tests/known_issues/`.
