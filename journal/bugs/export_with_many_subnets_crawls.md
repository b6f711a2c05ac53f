# export_with_many_subnets_crawls

Found by a model testing the fixes. A factor of 60,000 rows, each in a subnet of its own, took 116 s to export, from 0.1 s.

- **Cause.** [The fix of their order](site_ipv6_rows_are_out_of_order.md) asked every worker once for each subnet, and sent each as a piece. We had called that a cost, and not timed it.
- **Fix.** An export keeps up to 32 MiB of the pages of the site that it is in, and fills its pieces.
- **What remains.** A site with more rows than that still takes one short read for each subnet that is out of order.
- **Test.** `test_an_export_of_many_subnets_comes_in_few_pieces` in `tests/access/test_sites.py`.
