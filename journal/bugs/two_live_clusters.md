# two_live_clusters

Open. An original that was only cut off never learns of a promotion, and goes on acknowledging.

[one-expiry.md](../one-expiry.md#two-live-clusters) shows why that cannot be decided while the cut lasts, and why nothing tells the original afterwards. `test_a_replaced_original_takes_no_batch` is expected to fail.
