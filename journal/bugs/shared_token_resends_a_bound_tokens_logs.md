# shared_token_resends_a_bound_tokens_logs

Found by a model that tested 0.8.0. A log that a bound token had sent counted again with the shared token.

- **Cause.** Only a bound token looked for the other sensor's name.
- **Fix.** [A log goes on under whichever usual sensor has it](../one-log-any-token.md).
- **Test.** `test_a_sites_logs_go_on_with_any_token`.
