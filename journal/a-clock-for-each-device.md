# A clock for each device

## The problem

A long record with no flags, or a session's lone end, counts only if the reader would have seen what came before it ([unsure rows](unsure-rows.md)). 0.8.0 asked one clock for all routers: the end of the row above. A second router with an idle timeout of 300 s, two rows from a clock that was a day ahead, or an idle AWS interface each made a whole beacon unsure in a complete feed. Findings skip unsure cells, so 0.7.0 found attacks that 0.8.0 hid.

## Options

| Option | Why, or why not |
|---|---|
| Step from the latest end so far | It mends timeouts. One fast row then hides every real gap until its time has come |
| Silences for each router alone | A quiet router shows no gap, so its tunnels count again after each outage of the collector |
| A set of covered times, with no devices | A slow clock moves inside what the others have covered, and its gaps never show. A quiet fast router begins a new interval with each row |
| An offset for each router from a leading one | The leader may die, and a new router's first row after a gap takes the gap for its offset |
| **Elapsed time, and a clock for each device** | Chosen |

Only the last was built. The others failed on these cases on paper.

The log's *elapsed time* is the sum of the small steps by which any device has moved past its own expected time. A gap adds nothing to it, and nor does a wrong clock. A device has had a gap if it has moved much further than the elapsed time, or if it was busy and fell silent. Devices that have shared a log are extended together, so an idle one has no gap. AWS's interfaces have one clock and rows in no order, so they share the log's.

A device has up to eight stretches, since its records may leave one and come back: strays, unnamed routers, and logs out of order.

## What the property test found

The scripts all passed with the first version. Then `kafka/untidy_feed.h` drew feeds of up to 80 routers, interfaces or firewalls, with clocks from an hour behind to a day ahead, idle timeouts of up to 300 s, last ACKs, copies and tiny caps. It judges by the connections that it made. All 15 routes failed on some of 24 feeds, mostly for causes outside the clock.

| Cause | Change |
|---|---|
| Files were ordered, and rosters chosen, by times from mixed clocks | Clocks are aligned by records that lie side by side. A roster says when its log ended by each device's clock |
| A log's first record may have waited 300 s, which hid a missing log or made the one before seem concurrent | The first 512 rows are held until they show the log's start. A sample of 16 was at times all late |
| A quiet router whose records had all waited seemed to jump at its first prompt one | A young stretch may be moved by up to 330 s, if the log has late records at all. Without that condition, quiet logs had 7 minutes of doubt at their start |
| An idle router's late record fell inside a gap, and passed for one before it | All devices of a log cross a gap that one has shown, unless a busy one goes straight on |
| A late log filled a gap, and was trusted. But later logs had replaced its connections | It begins a stretch of its own |

A wrong guess: that a device's lag can be measured by its own clock. All of a router's records may wait alike.

CI draws 12 untidy feeds. Of 120, each by 15 routes, 9 of the 1,800 runs failed when this was written. Those that were traced are these limits, or lie under tiny caps:

- A missing log of about two minutes in a joined pipe, where pauses of 30 s had made the threshold as long.
- Last ACKs in a log of a few dozen rows that is sent alone. They equal a small ACK scan.
- Copies that a run ends between, before the feed has shown its longest lag. Under tiny caps, a few such copies were not traced.

- A missing log that is as long as a router's idle timeout, whose late records then go on from the log before with no pause.

[Most of these have since been mended](late-records.md).

Among 200, three folders had more unsure rows than the test allows. Files of two minutes with lags of five can be put in the wrong order.

## Cost

`ingest --dry-run` on 2.9 million generated nfdump rows, with 1% of the requests and 3% of the replies missing. Three alternate runs each on four cores of a busy machine, with [the changes to forgetting](forgetting-becomes-doubt.md).

| Routers | 0.8.0, processor seconds | Now | 0.8.0, million rows a second | Now |
|---|---|---|---|---|
| 1 | 3.4 to 3.7 | 3.7 | 1.2 to 1.5 | 1.1 to 1.5 |
| 20 | 3.3 to 3.8 | 3.8 to 4.0 | 1.6 to 1.7 | 1.4 to 1.5 |

Both take 0.2 GB, and give the same number of entries.

## The upgrade

A roster has the devices at its end. Its checksum is then one higher, so 0.8.0 takes it for torn and does not fail on it. The new release reads 0.8.0's open connections, and not its 63 hashed groups of routers. So the first log after the upgrade begins like one after a gap.
