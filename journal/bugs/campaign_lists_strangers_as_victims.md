# A campaign listed strangers as victims

**Found by:** A model testing the console in Chromium.

**How it showed:** On real logs a beacon with 7 sources had 7,069 victims. A port scan of one host had 13 if the scanner also called 12 servers. A sweep's first victim was a server that its sources used on the swept port.

**Cause:** The page made up a query from labels, and the replies list only 256 of a finding's destinations and 1,000 of a component's.

**First fix:** The query was narrowed to a beacon's sources and a port scan's destinations, as the component lists them. That cut large campaigns short, and left sweeps as they were.

**Fix:** A query takes `findings`. The node, which knows all their labels, reads only the cells between each finding's own hosts and ports, from its first bin to its last. The page asks that for every kind.

**Not chosen:** To judge each fibre, as a decomposition does, takes all cells to one node, so a large sweep would get no answer. A victim's flows thus include any ordinary ones from the same source, on the same ports, in the same span.

**Limit:** A finding that knows its hosts only roughly, because it is huge or lost its detail for room, can still bring in strangers. The reply says so.

**Tests:** `test_a_campaigns_victims_are_no_strangers` and `test_a_sweeps_victims_are_its_targets`, in Chromium. An older test wanted a host among the victims that was tried a week before the sweep, and is in no finding. It now finds the same row behind the link *All that its sources called on its ports*.

That was 0.7.0. [A judgement changes only a score](../only-the-score.md) has what 0.8.0 does.
