# token_with_a_further_site_counts_logs_twice

Found by a model that tested 0.8.0. A `--site-map` collector's token gained a site, and all its old rows counted again.

- **Cause.** The sensor was named after the token's first site.
- **Fix.** [A log goes on under whichever usual sensor has it](../one-log-any-token.md).
- **Test.** `tests/ingest/test_ingest_tokens.py`.
