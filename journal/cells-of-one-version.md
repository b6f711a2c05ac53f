# Cells of one version

**The problem.** A drill-down asked each owner of the cells for "this version or a later one", and the reply named the version in its path. So it was
wrong in two ways: under a pinned version it had later counts, and with several owners it could mix versions. Three nodes took 200 batches that each added one
to a cell of 40 sources, while three readers read those cells. In 0.5.0, 44 of 2,670 replies did not have the counts of the version that they named.

| Option | Result |
|---|---|
| Give the asked version's own cells | Not built. Each readable or pinned version would keep its own runs alive, for up to an hour. |
| 410 unless `{v}` is the latest | Not built. Under load a version is the latest for under a second, so a page that reads one version could never drill down. |
| Owners report their version, and the asker tries again until they agree | Enough on a quiet network. With one owner's bulk lane 700 ms late, as behind a checkpoint, reads ran out their 10 s in the simulation: the late owner is always ahead. |
| Owners always keep the last few seconds of versions | Not built. It costs memory all the time, for a rare case. |
| **The same retry, but a second try first takes a hold** | Chosen. |

A hold makes each owner keep every version from its own latest on. The highest of those is then one that all will have, however late the read arrives.
The read ends the hold, so it usually lasts one round trip, and at most 5 s. The first try takes none, so the usual read costs what it did.

| The same load, on a busy machine | Wrong replies | Median | p99 |
|---|---|---|---|
| 0.5.0 | 44 of 2,670 | 8.7 to 9.1 ms | 22 to 23 ms |
| Now | 0 of 2,817 | 8.9 to 9.7 ms | 21 to 25 ms |

An owner of 0.5.0 reports no version. During an upgrade the asker therefore confirms, after the read, that the latest version is still the one that it asked for,
and otherwise tries again. What a node of 0.5.0 tells its own clients is as wrong as it was.

`version` was changed, and no new field added beside it, because a client that checks counts against `covers` reads that field. A component's cells also
name the `model_version` that `modelled` comes from.
