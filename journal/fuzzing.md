# Fuzzing the decoders

A node reads bytes from peers, from a disk that may be torn, and from collectors. Unit tests damage a few encodings at
random; a coverage-guided fuzzer looks for the inputs that they miss. `./dev fuzz SECONDS` runs the targets in `src/fuzz/`
under libFuzzer, AddressSanitizer, UndefinedBehaviorSanitizer and libstdc++'s assertions.

Peers are authenticated and not Byzantine. So a memory error, a failed `check`, a hang or a wild allocation is a bug, and a
node that believes a well-formed lie is not.

## Decisions

- **Seeds are recorded, not stored.** Three simulated nodes take batches, publish, answer reads and repair a lost disk.
  Their messages and files are the seeds, so the seeds follow the formats. A test checks that each target accepts its own
  seeds. It showed at once that the `record` target's seeds still had the control log's packing byte.
- **Checksums are linked out.** Nearly every mutation of a file would otherwise end at its checksum. The fuzz programs wrap
  xxHash to return zero, which needs neither a switch in the product nor a second writer of each format.
- **A target uses what it decoded.** A tile is adopted, merged and run through MTTKRP, and a record is applied. An index out
  of range does no harm until something follows it.
- **Messages have four targets.** `message` gives any bytes to one restarted node. It cannot reach replies or a team's
  parcels, which are decoded only when awaited. `parcel` replays one member of a round and a refresh. `cluster` and `grid`
  replace one message among 3 or 17 whole nodes, and are described below.

## Results

These are of the first version. Each ran on one core for 3 minutes; `message` on two for 4 minutes, and `cluster` on three or four for 9. Edges are
libFuzzer's count, and include the simulation that a target runs.

| Target | Input | Executions | Edges |
|---|---|---|---|
| `message` | A peer's message, at a whole node | 145,000 | 6,745 |
| `cluster` | Damage to one message of a running cluster | 7,100 | 22,599 |
| `control_file` | A file of the control log | 715,000 | 1,168 |
| `fragment_file` | A file of the coded log | 338,000 | 1,373 |
| `segment` | Fragments to decode, in both fields | 4,010,000 | 321 |
| `record` | A ledger record, applied | 1,144,000 | 2,371 |
| `snapshot` | The ledger's state | 1,041,000 | 1,794 |
| `entries` | Encoded entries, applied | 1,240,000 | 1,068 |
| `cells` | Encoded cells | 2,068,000 | 1,684 |
| `tile` | An encoded tile | 930,000 | 2,242 |
| `rows` | Factor rows | 2,003,000 | 1,216 |
| `table` | A page of a factor | 3,254,000 | 194 |
| `body` | A CSV or binary batch, which must read back the same in both forms | 1,851,000 | 904 |
| `flow_log` | A log in any format of `tidecp ingest` | 219,000 | 1,675 |

None found a bug. Two inputs made a node stop itself, as it should: a leader that commits an unreadable record, and one
that contradicts a committed entry. `message` now allows those causes, and the inputs are in `src/fuzz/cases/`.

To see whether finding nothing means anything, bounds checks were removed:

| Check removed | Target | Found after |
|---|---|---|
| A key's prefix is in its table | `entries`, `tile` | 7 and 2,569 executions |
| Fragments belong together | `segment` | 2,827 |
| A parcel names only rows that were asked for | `cluster` | Not in 786 (150 s) |

So `cluster` is weak evidence at these run lengths, and parcels now have a target of their own. `parcel` records what
each of three members receives in a round and a refresh, and replays one alone with one parcel replaced. It runs 450
inputs a second. It found the removed check after 41 to 312 executions in five runs, and one real bug after 1,750: a
damaged sum led a refresh to follow a null pointer. With that fixed, 116,000 executions (7,972 edges) found no more.

## Freezing the cluster

`parcel` left out the grid's relays, the engine's own parcels and every reply. A target for each would copy the engine's
wiring, and break with every change to it. So we kept whole nodes, and removed the replay. The scene runs once, and forks
at the first message of each kind and size. An input names one of those frozen processes, which forks again, sends the
input in place of its message, runs for 5 simulated ms, and hands its coverage back through shared memory.

An input now costs the same however late its message is, so the scene could grow. It has a recovery, a snapshot of the
control log, a heavy source, retention, a newcomer and a restart: some 370 moments. The input is the whole message, so
libFuzzer can also change its length.

It is still the slowest target. On a machine with 100 to 600 runnable threads for its 32 cores, `cluster` ran 15 inputs a
second and `grid` 11, where `message` ran 100. The old `cluster` ran about 4 on a quieter one. Three quarters of the time is
the fork of a sanitized process. With 65 nodes it ran 2 a second, so `grid` has 17.

| Check removed | Target | Found after |
|---|---|---|
| A parcel names only rows that were asked for, which the old target missed | `cluster` | About 470 executions, of which 370 were the seeds |
| A part on the grid names a seat that exists | `grid` | About 450 |
| A sum has the right size | `cluster` | Not in 2,600, when a real bug ended the run |
| A reply has as many rows as were asked for | `cluster` | Not in 6,200, likewise |

In about 120,000 executions they found five real bugs. Four were of one kind: a decoder checked a value's form, and members
then followed it because the root or the leader had chosen it.

| Input | Effect |
|---|---|
| A find names a scout that does not exist | A read past a matrix |
| A tile's limit is not a number | An undefined cast |
| An attempt's workers are out of order | A failed `check` |
| A step finishes a job that never started | An empty `optional` was read |
| A row holds infinity | Its padding became NaN, and a kernel took that for columns and read past a matrix |

The last could also come of arithmetic. The final 49,000 executions, with the other four fixed, met only the job, once.
The shapes of a refresh's other decisions are now checked as well.

No seed reaches the slices of a miniature, which needs two million cells, or the replies of merged pages and a large
census. Requests that only large clusters send are left to `message`, which has a blank seed of every kind. Not fuzzed: the
peer handshake, TLS and HTTP framing.

## Before 0.3.0

All 17 targets ran for four minutes each on one core of a busy machine, at d3d6df4, from fresh seeds (`./dev fuzz 240`). None failed.

| Target | Executions | Edges |
|---|---|---|
| `parcel` | 129,555 | 6,659 |
| `message` | 44,279 | 7,432 |
| `fragment_file` | 529,405 | 1,367 |
| `control_file` | 921,091 | 1,154 |
| `grid` | 4,486 | 23,298 |
| `cluster` | 7,539 | 29,452 |
| `segment` | 6,181,396 | 310 |
| `entries` | 1,262,349 | 1,188 |
| `record` | 1,156,343 | 2,490 |
| `old_ledger` | 1,596,525 | 2,709 |
| `cells` | 2,350,473 | 2,082 |
| `snapshot` | 1,029,951 | 1,967 |
| `tile` | 1,202,301 | 2,707 |
| `rows` | 3,055,889 | 1,258 |
| `table` | 5,706,727 | 195 |
| `body` | 2,748,601 | 903 |
| `flow_log` | 459,269 | 1,722 |

After further changes to the control log and the data path, `message`, `parcel`, `cluster` and `grid` ran for four minutes more at
99323d6, 161,000 executions in all. None failed.

On the code of release 0.3.0 (ece9033), `./dev fuzz 90` ran all 17 targets, and none failed.
