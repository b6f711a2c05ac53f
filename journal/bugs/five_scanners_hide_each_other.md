# Scanners of the same hosts hid each other

- **Found by:** A model testing the findings of 0.6.0 on a real cluster.
- **How it showed:** Twelve sources scanned the same 2,000 hosts, and all of their scans ended.
- **Cause:** Every caller helped to make a host busy, so the victims passed for a service.
- **Fix:** A busy host needs many callers and also many kinds of cell. Light cells with one port and one count are of one kind.
- **Cost:** Two bytes for each destination, from one, and all modes of a cell are decoded. Scanners of different ports needed [a further fix](scanners_of_other_ports_hide_each_other.md).
- **Test:** `Escalation.AScatteredScanStaysWhateverScansFollow`.
- **What failed:** At first the kinds took the place of the callers. One beacon with varying counts then made its own addresses busy, and 6 of 70 moving beacons were found.

[More attack](../more-attack.md) has the design, and the counts of false alarms.
