# note_with_another_sites_network_is_shown

**Found by:** a tester of 0.8.0's bound tokens and sign-in.

**How it showed:** Notes with `10.2.0.0/16@south`, `10.2.0.5:445@south` or a link with `%40south` were shown to north.

**Cause:** `@SITE` was sought only right after an address.

**Fix:** A link's escapes are undone first. An `@` counts anywhere in an address's word, and wherever a known site's name follows it.

**Test:** `test_anothers_address_is_seen_however_a_note_spells_it`.
