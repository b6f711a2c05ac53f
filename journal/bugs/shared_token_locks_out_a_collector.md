# shared_token_locks_out_a_collector

Found by a model that tested [one log, any token](../one-log-any-token.md). A collector was bound to north and south. Another sent other logs with the shared token and a map of south and east, and the first was refused from then on. 0.8.0 took both.

- **Cause.** The second run chose `log.north` for its new logs and added east to it. Only a sensor of one site was guarded against that.
- **Fix.** A shared token sends new logs under a bound token's sensor only if that has all the sites of its map.
- **A second fix.** Such logs first went to `log`. Once that had other sites' rows, a bound token with the same map could not see them, and they counted twice. The shared token cannot tell that case from a second collector with a wider map. So in both it now takes a sensor that is named after its map's sites, `log.map-HASH`. That never gets another site, so any token that may use the map can find the logs (`test_a_bound_token_comes_back_though_its_map_has_a_silent_site`).
- **Test.** `test_a_shared_tokens_other_logs_lock_no_collector_out`.
