# A distributed scan with overlapping shares lost victims and scanners

- **Found by:** A model testing findings.
- **How it showed:** Bots that picked targets at random and retried each probe lost the victims that they then attacked. Another such scan lost the scanners that browsed.
- **Cause:** These may be the clients of a pool, so they are provisional. A provisional distributed scan was never counted again.
- **Fix:** It is counted again while the survey still finds it, as is [a sweep of a monitoring port](sweep_of_monitoring_port_drops_attacked_victims.md).
- **Test:** `Held.ACrewWhoseSharesOverlapKeepsTheVictimsThatItAttacks`, which failed before.
