# A light beacon ended when it changed its pace

- **Found by:** A model testing the fixes of the findings.
- **How it showed:** Twelve hours of one call were listed, and ended after five more of four.
- **Cause:** A timer of several paces needed eight bits, while one pace was listed with five.
- **Fix:** Once one stretch has 24 flows or twelve bins, three bits will do, and even stretches that are too slight to be timers do not count against it.
- **Cost:** A caller that was exact for three bins stays listed for longer. Paces of under three bins are still strays.
- **Test:** `Escalation.ALightBeaconStaysThroughShortPaces`.

[Held scans](../held-scans.md) has the design, and the counts of false alarms.
