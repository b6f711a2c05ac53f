# `hide` differed from known good

- **Found by:** A model testing the findings of 0.6.0 on a real cluster.
- **How it showed:** A moving beacon kept its hidden addresses, and a distributed scan the flows of its hidden sources.
- **Cause:** A finding had no figures for each of those.
- **Fix:** `Finding::parts` has them. They follow the last field of a whole finding, where 0.6.0 stops reading. What is left of a scan is judged anew.
- **Cost:** Such findings are larger. A scan of over 65,536 fibres keeps no parts, nor does a summary, so those keep the figures of all. [Events](hide_leaves_figures_of_events.md) were fixed later. What is left of a moving beacon keeps its score, and is not judged anew.
- **Test:** `Hiding.GivesTheFiguresThatKnownGoodHostsGive`, and `test_findings_are_what_the_rules_give`, which used to expect the bug.

[More attack](../more-attack.md) has the design, and the counts of false alarms.
