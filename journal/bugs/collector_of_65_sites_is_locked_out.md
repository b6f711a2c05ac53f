# collector_of_65_sites_is_locked_out

Found by a model that tested 0.8.0. A token for 80 sites got 403 at its 65th, and from then on for all.

- **Cause.** The ledger noted the 65th site as rows of no site, which are within no token.
- **Fix.** At level 9 it notes 4,096. A sensor that 0.8.0 has locked stays so, since its state equals that of one which the shared token has used.
- **Test.** `test_one_collector_may_send_for_all_sites_of_its_token`.
