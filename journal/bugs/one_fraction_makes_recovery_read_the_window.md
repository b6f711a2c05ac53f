# one_fraction_makes_recovery_read_the_window

**Found by:** a tester of 0.8.0's disks. It is open.

**How it showed:** after one row with a count of 0.5, a kill paused versions for 3.2 to 3.6 s at 51 million sealed cells, against 0.5 s without that row.

**Cause:** `may_defer` in `engine/recovery.cc` never passes once any count was a fraction, since the check of such cells needs all of them. Nothing clears that flag.

**Fix to try:** keep that checksum for each old period, beside its totals.

**Test:** `OneMoreCount.DISABLED_AFractionLetsOldPeriodsWait` is expected to fail, and its twin with a whole count passes.
