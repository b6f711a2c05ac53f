# same_strays_expire_history_bin_by_bin

Found by a model testing the core. 10 rows in each of the next 54 hours expired hundreds of times their weight, a few bins at each check.

- **Cause.** All later bins were weighed against the next move alone, and again at the next check.
- **Fix.** A step is paid for only by the bins that the end passes in it.
- **Cost.** A feed that has become over a hundred times lighter expires nothing until it outweighs all that would go.
- **Test.** `Retention.TheSameStraysDoNotPayForOneBinAfterAnother`.
