# site_map_gives_customer_to_star

Found by a model that tested 0.8.0. A line with a network, or with a no-break space, never matched, so its rows went to `*`.

- **Cause.** Any text that was no bare address passed for a name.
- **Fix.** Networks match, spaces that do not show are dropped, and a wildcard or a range is refused.
- **Test.** `test_the_narrowest_line_names_the_site`, `test_a_line_that_can_match_nothing_is_refused`.
