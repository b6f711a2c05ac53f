# ipv6_flood_merges_sites

Found by a model reading [sites.md](../sites.md). **Fixed: sites no longer merge. That a full site's further hosts show as hashes is a limit.** Two sites each got 66,000 random sources in fd00::/8, and then `fd00::1`. The model had one label `fd00::1`, with no site.

- **Cause.** A site's subnets are numbered in the order of arrival, so forged ones took every number for good.
- **Fix.** From protocol 7 the last sixteenth of a site's numbers, and of the cluster's, goes only to subnets that a random flood does not make: those in a /48 that the site has, and those whose global id is made up, as in `fd00::`, `fe80::` and `fd12:3456:789a::`. A properly drawn id that first shows after a flood still gets no number.
- **What that left.** An attacker who forges likely subnets takes the reserve too, and so would some hundred million random private sources. A shared id that spells a word gets no reserve. A site that 0.6.0 has filled stays full.
- **Why no rule can be complete.** A private address takes 121 bits and a site 16, and a key has 128. So keeping both needs a table, and nothing tells a forged subnet from a real one at first sight. Once a bounded table is full, the site, the address or the row must go. A hash of the address would keep the site, but no analyst could learn the host's address again. Refusing the batch would let an attacker stop a collector. Numbering only subnets that recur would give a resend other keys. Wider keys would change every stored format.
- **Second fix.** From protocol 8, such a host keeps its site and gives up its address: its key has the site's number and a hash (`flows/sites.h`). Of the three, the address is the one that an analyst can supply, and a query by it finds the host. Two floods of the same size, one forged and one of real subnets, are the same input, so no rule can number only the real ones.
- **Layouts that lost, on paper.** A hash in the subnet's 16 bits has no free numbers to use, and would merge about one pair among 400 subnets that each have a host `::1`. A second reserved /32 would change the meaning of addresses that earlier releases stored. The chosen keys lie under site number 0, which no release since 0.6.0 could store.
- **Networks.** The hash keeps the first byte, and has 30 bits for the subnet by itself, so a /8, a /64 and a /96 or narrower are ranges of keys. Other networks are not, and a query says so. The `host` filter of findings silently missed these hosts too, so a forwarder lost their alerts. It now takes every hashed host that may lie in the network. `hide` and known-good entries take none, which also leaves a finding listed.
- **By /48.** That is the usual size of a site's network, and its known-good entry did nothing for these hosts. Listing the hashes of its 65,536 subnets would take 2 MB for each entry, and excuse one stranger in 16,384. Before the layout was released, it became a hash of the /48 in 18 bits, the subnet's own 16, and 28 for the host. A /48 to a /64 is now one range, which has one stranger in 262,144. Two hosts of one subnet share a key 16 times as often as before, and a /96 to a /99 is no longer a range.
- **During an upgrade** a batch with such a host gets 503, since older nodes would misread its key, and to store it with no site is this bug. A resend of a batch that 0.7.0 had stored got 409 after the upgrade, with the advice to use a new `seq`, since its keys had changed. A resend is now compared in both forms.
- **Cost.** A site whose subnets all lie in unrelated, properly drawn /48s gets 61,439 of them, from 65,535.
- **Tests.** The two of floods in `tests/access/test_sites.py`, and `SitesTest.KeepTheHostsOfFurtherSubnetsApart`.
