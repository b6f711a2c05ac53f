# one_wrong_clock_misleads_analysts

Found by a model that tested 0.8.0. The node that was root and leader was a day behind. A known-good entry that had ended still hid a scan, and sensors that had just sent were `silent`.

- **Cause.** Both took that one node's clock for the cluster's.
- **Fix.** They go by the voters' middle clock. The leader compares once a minute while it dates batches, and the root only while some entry has an end, so an idle cluster sends nothing more. The words `ended` and `silent` in a reply still go by the clock of the node that answers.
- **Test.** `WrongClocks.TheLeaderAndTheRootGoByTheMiddleOne`.
