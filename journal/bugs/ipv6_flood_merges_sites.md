# ipv6_flood_merges_sites

Found by a model reading [sites.md](../sites.md). **Fixed for random sources, and open for chosen ones.** Two sites each got 66,000 random sources in fd00::/8, and then `fd00::1`. The model had one label `fd00::1`, with no site.

- **Cause.** A site's subnets are numbered in the order of arrival, so forged ones took every number for good.
- **Fix.** From protocol 7 the last sixteenth of a site's numbers, and of the cluster's, goes only to subnets that a random flood does not make: those in a /48 that the site has, and those whose global id is made up, as in `fd00::`, `fe80::` and `fd12:3456:789a::`. A properly drawn id that first shows after a flood still gets no site, but no other site has it, so nothing merges.
- **What remains.** An attacker who forges likely subnets takes the reserve too, and so would some hundred million random private sources. A shared id that spells a word gets no reserve. A site that 0.6.0 has filled stays full.
- **Why no rule can be complete.** A private address takes 121 bits and a site 16, and a key has 128. So keeping both needs a table, and nothing tells a forged subnet from a real one at first sight. Once a bounded table is full, the site, the address or the row must go. A hash of the address would keep the site, but no analyst could learn the host's address again. Refusing the batch would let an attacker stop a collector. Numbering only subnets that recur would give a resend other keys. Wider keys would change every stored format.
- **Cost.** A site whose subnets all lie in unrelated, properly drawn /48s gets 61,439 of them, from 65,535.
- **Tests.** `test_sites_stay_apart_after_a_flood_of_random_sources` in `tests/test_sites.py`. `tests/known_issues/test_flooded_sites.py` is expected to fail.
