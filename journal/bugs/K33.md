# K33

**Found by:** a model listing the promises

The manual of 0.4.0 promised less than the brief, or contradicted itself, in seventeen places. Each is now fixed, listed
in the README, or put right in the text.

| Id | Subject | Now |
|---|---|---|
| X1 | The 2% | The gate and the search are fixed. That it is measured and not proved is in the README's limits. |
| X2 | Rollbacks | One old disk is fixed (K1 and K2). The rest is the known issue [K3](K3.md). |
| X3 | Versions that become unreadable | Fixed for pins. Unpinned ones are a [known issue](unpinned_version_is_lost_with_both_holders.md). |
| X4 | Staleness | Fixed after restarts. After a reboot of all it is unknown: see below. Rows that lag are [K8](K8.md). |
| X5 | Rows that retention leaves out | The operator asks for that, and each is counted. The README's first promise says so. |
| X6 | A full cluster that loses a minority | Fixed: [K30](k30_full_cluster_stops_after_two_losses.md). |
| X7 | A majority after a power loss | The price of losing nothing to one old disk. The opening of the operations page now says so. The lossy node is [K18](K18.md). |
| X8 | Identical bytes | Fixed for cells, which name their own version: see below. Different kinds of processor are still unchecked, as the manual says. |
| X9 | Balance | [K32](K32.md). |
| X10 | The brief's scale | Not run as a whole. The README's limits say what was. |
| X11 | "Without refitting", and the cache | The README names the full refresh, and the line on the cache says when it is exact. |
| X12 | Attacks that factors and findings miss | In the README's limits. |
| X13 | "Each row once" | What is left is in the known issues. The manual says what exit 0 means without `--strict`. |
| X14 | Memory | [K21](k21_small_node_refuses_for_good.md) and [K23](K23.md). |
| X15 | Final refusals | A 410 or a 400 at a limit stores nothing, and names the way on. The table of statuses gives both waits. |
| X16 | Reads under faults | Rolling restarts are fixed. The rest is in the limits of the guarantees. |
| X17 | Small contradictions | Each text is corrected. |

**A limit, of X4.** After every machine has rebooted, only wall clocks span the time since a batch, and they are allowed
to be wrong. A bound from them could understate, which is worse than none. For `latest` it ends with the first new
version, and for a pinned one it stays. [The argument](../staleness-across-restarts.md) that no finite answer is safe was checked again, and stands.
The kernel's own estimate of its clock's error (`adjtimex`) was considered and not built: it only repeats what a time daemon claims, so it would
trade a reply that says "unknown" for one that may be too low.

**Fixed, of X8.** A reply with cells named the version that was asked for, and had later counts, perhaps of a different version from each
node that owned some. It now names the one version whose counts it has: [how](../cells-of-one-version.md).

**Tests:** `Pins.ClaimNoStalenessThatIsTooLowAfterARebootOfAll`, `CellsOfManyOwners.*` and `tests/api/test_cells.py`.
