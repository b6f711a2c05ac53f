# site_ipv6_rows_are_out_of_order

Found by a model testing the clients. A site's private IPv6 hosts were not in label order, in factors and in queries, but in the order in which their /64s first came.

- **Cause.** A sited key holds the number of its subnet, which counts up by enrolment, and readers sorted by key.
- **Fix.** A query sorts by `Sites::in_order`. An export reads one stretch of keys after another, and serves a jump from the page that it holds when it can. Buffering a site's rows would have had no bound.
- **Cost.** One short read of each worker for each subnet that is out of order, in a site with more rows than [an export keeps](export_with_many_subnets_crawls.md). Nothing changes without such subnets.
- **Test.** `test_a_sites_hosts_are_in_the_order_of_their_addresses` in `tests/access/test_sites.py`.
