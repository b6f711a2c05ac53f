# short_pauses_hold_up_all

Group 4.1. Found by a model testing wide clusters. Five nodes of eleven that kept pausing for 1.2 s held up every version. [The reasoning](../half-broken.md) covers the whole group.

- **Cause.** Late wake-ups were counted, and not weighed.
- **Fix.** Time overslept counts as delay, as in [one_delayed_node_holds_up_all](one_delayed_node_holds_up_all.md).
- **Test.** `HalfBroken.NodesThatPauseTooBrieflyToBeLostAreLeftOut`.
