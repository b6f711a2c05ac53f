# `hide` did not correct the figures of events

- **Found by:** A model fixing [the same for lists](hide_differs_from_known_good.md).
- **How it showed:** With 16 of a beacon's 64 callers hidden, its event counted 48 sources, but had the flows and the reason of all 64. A distributed scan's event kept the hidden sources' targets. A `grew` was not filtered at all in `new`.
- **Cause:** An event kept only a large finding's summary, which has no figures for each host, and only 64 labels of its growth.
- **Fix:** From protocol 7 on, the events of beacons and distributed scans keep the whole finding, and a request that hides one of its hosts uses that. Their growth keeps up to 65,536 labels a mode, and loses those that the hidden hosts added. A `grew` with nothing left is not listed.
- **Not chosen:** The book's present finding has later figures than the event. Within the events' own 128 MiB, a large beacon that grows at every survey would push out all other events. So whole findings have a room of their own, which kinds and sites share.
- **Cost:** Up to 16 MiB of memory and of a snapshot, and less on small nodes. The snapshot's format is the same.
- **Test:** `test_hide_corrects_the_figures_of_events`, which failed before for both kinds, and `TheWholeFindingsOfEventsKeepToTheirOwnRoom`.

## Still open

Beyond that room, older events fall back to their summaries, as do those that 0.6.0 made (`EveryEventKeepsWhatHideNeeds`). Any hosts may be hidden, so an exact answer takes each host's figures at each event. For 300,000 events of up to 16,384 callers, no node has room for that.

A target that a hidden source tried first is never `new`, even once another source tries it.

That was 0.7.0. [A judgement changes only a score](../only-the-score.md) has what 0.8.0 does.
