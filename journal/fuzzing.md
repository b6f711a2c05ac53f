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
- **Messages have two targets.** `message` gives any bytes to one restarted node. It cannot reach replies or a team's
  parcels, which are decoded only when awaited, so `cluster` replays the three nodes and damages one message in flight.
  That runs about 5 inputs a second, too few to waste on noise, so its input is a list of bits to flip in a real message.

## Results

Each ran on one core for 3 minutes; `message` on two for 4 minutes, and `cluster` on three or four for 9. Edges are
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
It does not cover the grid's relays, or the engine's own parcels.

Not fuzzed: the peer handshake, TLS and HTTP framing.
