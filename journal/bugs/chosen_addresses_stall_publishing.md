# chosen_addresses_stall_publishing

**Found by:** a model testing bad input and the guards

**How it showed:** 300,000 flows to chosen IPv6 hosts stopped publishing, also after a restart.

**Cause:** `hash()` can be inverted, and the dictionary probed linearly with a constant seed. The index of a layer of
rows had the same fault, by the hash of a row's place.

**Fix:** Both tables use a seed that each process draws (`base/secret_seed.h`). Mixing a secret into the finished hash
would not do for the layers: hosts of different networks can share all 64 bits. No stored format depends on either
table.

**Test:** `tests/access/test_guards.py`, `test_destinations_chosen_for_one_hash_cost_no_more_than_others`, for each table.

Positions still use the public hash, since they are stored. Chosen sources can so share one position and unbalance the
tiles, which is the matter of `long_fibres_are_never_balanced`.
