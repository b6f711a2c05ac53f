# shared_token_locks_out_a_collector

Found by a model that tested [one log, any token](../one-log-any-token.md). A collector was bound to north and south. Another sent other logs with the shared token and a map of south and east, and the first was refused from then on. 0.8.0 took both.

- **Cause.** The second run chose `log.north` for its new logs and added east to it. Only a sensor of one site was guarded against that.
- **Fix.** A shared token sends new logs under a bound token's sensor only if that has all the sites of its map.
- **Cost.** If a site of the map has not yet had a row there, new logs go to `log`. If `log` also has other sites' rows, a bound token that later sends those same logs cannot see them, and they count twice, as in 0.8.0. The shared token cannot tell that case from a second collector with a wider map. `test_a_bound_token_comes_back_though_its_map_has_a_silent_site` shows it, and is expected to fail.
- **Test.** `test_a_shared_tokens_other_logs_lock_no_collector_out`.
