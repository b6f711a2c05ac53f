# Checks beside refreshes, and one owner of the pace

The design is in the product since 1c6bd26f. A [first try](#the-first-try) was taken out again, and its account follows this one.

## The problem

0.7.0 collapsed under steady feeds. On six busy cores, `bench --preload 10M --rate 600k --seconds 25` on one node had a p99 of 54 s, with 2,607 refusals and 18 refreshes for 24 versions.

- One job did probes, looks and sweeps in turn. Once it had begun a sweep, nothing could make the look that the gate demands after 4 to 12% of growth. So the version waited for the sweep, whatever the audits found.
- While it waited, `Leeway` admitted 1% of the tensor and `TurnAway` emptied the queues. The next admission was small, so `Backlog` saw no backlog, and that version paid for a whole refresh too.

On 48 machines the same happened to [a load](where-the-time-goes.md).

## The jobs

`Step` had 16 booleans, and one class planned them all. Now each kind of job has its own schedule, state and command, and `Step` carries those as bytes (73dec4c2). A step that changes no share is one broadcast, where it used to be a broadcast and a gather. We did not time that change alone.

Jobs still start by a step, since all workers must take their snapshots between the same two rounds. Starting them by messages of their own would need a snapshot for each recent round, and was rejected on paper.

A job is cancelled by one byte that the root adds to each of its broadcasts, so all members leave at the same call. Abandoning its team was rejected on paper: the attempt would record a failure.

What a job changes now waits for the stream's next version, for at most 1.5 s. Shares are not staged while an admitted stripe still awaits its round.

## The pace

| Situation | Rule |
|---|---|
| A full admission will close the gate | Take more, for three times as long as the check or the last version's hold took |
| The version waits for a check | Admit nothing for 3 s |
| It waits for its first refresh | Admit 1% of the tensor after 1 s, and half of it after 3 s. A check then covers that |
| A second refresh | Admit half of the gate's room, and then nothing |
| Behind for longer than it had kept up, or eight times the tensor | A load: rounds only store cells, and a refresh under way is cancelled |
| A load needs under 60% of the rounds' time, and adds under a quarter in a refresh's time | It is over. After a relapse, that must hold three times in a row |
| A hold of over 3 s has ended | Senders that were turned away count as present for 3 s |

The credit and the refresh's time go from attempt to attempt. A refresh that no version waited for is cancelled if a check fails in its first half.

**The hosts' solve** is a second job after a flush. It rests eight times as long as it took, and the flush is joined without it as soon as a round would have to wait. Before, at 10M nonzeros on four cores, nearly every flush took 1.2 to 1.6 s for it and held the rounds. Now flushes took 0.1 to 0.8 s, and up to 1.5 s beside a look.

**Slow nodes.** The test of a briefly slow node had passed by chance. A stall made a node shed tiles and barred it at the same moment, so a second refresh was enough to bar it. Shedding now comes at half that time. The root's work in checks and refreshes no longer counts as slowness, so only its rounds and its pulses can show that it is slow.

## What failed

| Attempt | What happened |
|---|---|
| A load before the first version | A crash: a save ahead needs a version to be ahead of |
| Judging pressure by the large rounds' mean speed | One round that had waited for a rebalance made every small one look dear, and the load never ended |
| Calling a round large at three quarters of the largest | Admissions overshoot, so full ones counted as small, and a true load ended after 3 s |
| Capping the largest at one admission | A bunched feed at 40% of the rounds' speed then stayed a load for 21 s |
| Earning credit whenever little is pending | Rounds that waited 6 s for a flush earned it. Only the next admission tells whether a version kept up |
| Forgetting the refresh's time in a new attempt | A load was recognised, and nothing was put off |
| Counting a cancelled refresh as the version's first | It then refused the feed beside the real one |
| Replaying a refresh only behind an open gate | Each version closes it for a moment, so the replay held the rounds for 2.3 s |
| A small batch beside a check | A look that had barely passed was repeated twice, for 2 to 3 s each |
| 10,000 entries beside the first refresh | They doubled the tensor, and forced a second |
| An idle leader that looks for offers once a second | Harmless in itself, but the new timing fails `Events.KeepTheirPromisesUnderRandomFaults` (two reads of the history hang after a removal) and `Archived.AMonthInOneGoPassesThroughAWindowOfADay` (the history ends an hour early). Neither was traced, and the change was left out |

## Figures

Single runs on four cores of a shared machine. The new build also has checks on cores and cheaper rounds, so these do not say what the pace gains alone. The command is `bench --nodes 1 --threads 4 --preload 10M --seconds 25`.

| | Rate | Preload | p50 | p99 | Refusals | Entries/s a core |
|---|---|---|---|---|---|---|
| 0.7.0, seed 7304 | 300k | 9.8 s | 0.48 s | 5.1 s | 0 | 102,000 |
| Now | 300k | 6.7 s | 0.47 s | 2.5 s | 0 | 148,000 |
| Now | 125k | 6.9 s | 0.35 s | 0.9 s | 0 | 113,000 |
| Now, nine nodes of one thread after 6M | 125k | 13.9 s | 0.73 s | 2.8 s | 0 | 65,000 |
| 0.7.0, seed 7303, with other work on its cores | 300k | 27 s | 36 s | 62 s | 1,918 | 63,000 |
| The new design before its last changes, likewise | 300k | 22 s | 5.2 s | 13.6 s | 240 | 120,000 |

| | 0.7.0 | Now | Target |
|---|---|---|---|
| One thread at 20,000 flows/s, behind by | 65 to 117 s | 0 to 7 s, with no refusal | 3 s |
| The 72 hours of one host, until published | 10.2 s | 5.4 and 7.3 s | 3 s |

`bench/pinned_fit.py` judged 35 versions of four streams above 250,000 cells, six of them with random starts, and refits of at most 100 sweeps. The worst had 0.991 of the best refit. That is a small sample, of signed models of rank 32 only.

## What stands in the way

1. **A refresh that a version waits for.** It takes 3 to 4.6 s at 10 to 15M nonzeros on four cores. In the slower run of the 72 hours, one refresh after 91,000 entries was 6.0 of the 7.3 s. So a sender that declared its backlog would gain little there.
2. **Rounds wait for an overdue flush, and for a rebalance that has missed four rounds.** Where every job takes 6 s, the simulated feed was 70 s behind after a burst, against a bound of 58 s. [Those tests now pass](knowing-a-load.md#when-a-load-has-eased), though the rounds still wait.
3. **Rounds do not overlap.** The next batches are admitted only with the publication, so nothing but decoding could be done ahead. At 40M nonzeros on four cores, a round's delivery took 14 ms, its apply 100, its model 94 and its merge 11. The overlap that is left is of one part's apply with the last part's model, within a version. It was not built.
4. **An idle node** woke 109 times a second and used 0.7% of a core, and the leader of nine 2.4%. The root's own look at its schedules was ten of those, and is now one. About twenty other loops poll.

## The first try

It is in the commits 4bfd4ec6 and 5c64d052. It was taken out since it showed no gain over 0.7.0, broke the test of a slow node, and its 2% had not been measured. The bound of its `Feed` simulations was widened while they were written.

### What was built

**Two lanes.** `cp::check_model` probes, looks when a look is due or the probe leaves much debt, and corrects the fit. It clears the books at any debt under the allowance, and leaves an `Urgency` in the watch. The other lane only runs full refreshes. One that is merely useful rests twice as long as the last took.

The age rule was kept, as the point from which a probe is not enough. A look meets it, so it no longer waits for a sweep. What rounds lose against a sweep is booked as debt, at the last sweeps' pace. That pace is 0 after a load, which would have let a model go unswept for ever. So it has a floor: a quarter of the allowance for each 17% of change. No look measures that loss, so none counts once a third of the tensor has changed since the last sweep. That last cap is caution, and came after the figures below. A sweep on the core could replace it with evidence.

**One `engine::Pace`** replaces `Backlog`, `StreamPace`, `Leeway`, and the six rules of `RefreshSchedule` for loads. The leader still spaces the versions of a calm stream, and voids offers so that a 429 is certain. It decides nothing else behind a closed gate.

| Situation | Rule |
|---|---|
| A full admission will close the gate | Take more, for three times as long as opening it takes |
| The version has waited 1 s for its first refresh | Admit up to half of the tensor, and let a check cover it |
| That failed last time | Admit nothing for 3 s, and take a backlog in before the refresh |
| A second refresh | Admit half of the gate's room, and then nothing |
| Behind for longer than it had kept up, or eight times the tensor | A load: rounds only store cells |
| A load's large admissions fill under two thirds of a refresh's time | It is over |

**Flushes** skip the hosts' solve if they fall due more often than it takes. It had held the rounds for 3.7 s. That is only partly cured: after one slow period the next flush tries again, and rounds were still held for 1.5 to 2.2 s.

### What failed on the way

| Attempt | What happened |
|---|---|
| A load that needs a full admission to put its refresh off | The old collapse, in a preload: 128 s against 24 s. After `TurnAway` the first admission is always small |
| A load that ends when the rounds wait more than they work, as in 0.7.0 | A second state. In the simulation a feed of half the load's rate stayed a load, 87 s behind. Its rounds shrank until their fixed costs filled the time |
| A load that lasts while any large admission has come lately | The same, since a feed comes in bunches |
| Two minutes before any backlog is a load | A feed that only a load can sustain cycled, 150 s behind |
| Measuring that time from the backlog's start | One small version ended the backlog, and started the clock again. It is now a credit, which runs down |
| Treating every decisive pattern as pressing | Sweeps where a look had been enough |
| A check that could only probe, before a refresh that was certain | A slow node made a version wait 10 s, and lost its tiles |
| Starting a useful refresh during a load | It held the load up, so four refreshes in a row each published next to nothing |

The simulation found six of these. Its `Feed` tests measure a load, and then send half of that rate from a cold start, after a burst and after an outage. There a round with the model costs several times one without, so such a feed alternates between the two. Its lag stays within 10 s and eight refreshes.

### Figures

**The targets were missed.** These are three runs on 32 quiet cores, of `bench --preload 10M --rate 1M --seconds 25`, before the last changes to `Pace`. They include the search on a core, so they do not say what this change gains alone.

| | p50 | p99 | Refusals | Cores busy | Looks | Full refreshes |
|---|---|---|---|---|---|---|
| Target | | 2 s | 0 | | | |
| One node | 5.9 to 6.6 s | 19 to 23 s | 0, 400, 514 | 5 to 6 | 0.6 to 1.9 s | 3.5 to 12 s |
| Nine nodes | 3.7 to 4.2 s | 14 to 16 s | 0, 113, 0 | 13 to 14 | 0.6 to 2.2 s | 2.8 to 8.6 s |

We had guessed that this stream gives no real evidence. It does: in every run some look found a debt of 1.2 to 8 allowances, since the tensor more than doubles and new patterns come. That version waits for the refresh under way, and often for a second.

### What is left

1. **A look is 80% inventory**, by the log's times, and at this rate nearly every version needs one. Its parties run one after another. No core is kept up between checks, so a look also sifts all cells once, and takes hundreds of hops on a large team.
2. **A full refresh keeps few cores busy.** A p99 of 2 s needs one of about a second, or a way to add the look's own find to the live model.
3. A refresh that is under way when a check fails is too old to help, and cannot be cancelled.
4. Under two million cells, and with raw counts, there is no look. Such a version waits for a refresh after 4 to 12% of growth.
5. The hosts' solve should be a job of its own, whose rows are joined later.
6. `steady_feed_falls_ever_further_behind` still fails on a busy core: 64 s behind after 80 s in its one run. There the fit is 0.14, a probe finds a debt of 5 to 7 after 15% of growth, and a refresh takes 8 to 11 s of the one thread. Most of those gained under 0.3 of the allowance, so the probe's bound is far too high at such a fit. A flush with the hosts' solve also takes 2 to 4 s just before each.

### Without it

`bench --nodes 1 --seed 570113 --preload 10M --rate 1M --seconds 25` on 32 quiet cores, alternately, and then `ingest` of the 72 hours of one host into one node, until published. 7bf2efc6 has the search on a core and the old pacing.

| | p50 | p99 | Refusals | Entries/s a core | 72 hours |
|---|---|---|---|---|---|
| 0.7.0 | 8.7, 10.4, 6.1 s | 18.6, 20.6, 17.8 s | 1,302, 937, 411 | 114, 98, 134 thousand | 8.6, 11.4, 9.6 s |
| 7bf2efc6 | 14.3, 18.0, 16.7 s | 21.7, 35.0, 37.5 s | 1,073, 2,389, 2,304 | 125, 92, 87 thousand | 4.1, 4.3, 5.0 s |

So the new search alone makes this cold start worse. The two lanes above had a p50 of 6 s and a p99 of 19 to 23 s with it, on another seed. They did gain against the same search, which we did not know when we took them out.
