# one_delayed_node_holds_up_all

Group 4.1. Found by a model testing wide clusters. One node whose messages came a second late held up every version. [The reasoning](../half-broken.md) covers the whole group.

- **Cause.** Any echo counted as an answer, however old.
- **Fix.** Probes carry their time. A worker with a long usual round trip is barred while versions are overdue, and stays out while that lasts.
- **Test.** `HalfBroken.ANodeBehindASlowLinkIsLeftOut`.
- **Cost.** A node that is 100 ms further away than the rest may lose its tiles in a long refresh.
