# restore_expires_by_the_backups_retention

Found by a model that tested 0.8.0. A restore into a cluster with a longer history exited 0, and 3,600 of 4,800 flows were gone.

- **Cause.** The restored ledger had the backup's retention until the leader's next decision, and the workers started at once.
- **Fix.** The record `Restore` sets the cluster's own retention, and bins that waited at a gap begin their wait again. See [one-expiry.md](../one-expiry.md).
- **Test.** `TimelyExpiry.NoBinGoesEarlyAndNoneStays`, in every third seed.
