# Destruction needs proof

A read that failed, a checksum that was wrong and a tail that was torn all used to mean "not there", and steps followed that cannot be undone.

| Place | Now |
|---|---|
| A log file that a start cannot read to its end | Kept and tried again. It may go once this boot is audited and the catalog needs no repair, since then no live object lacks anything that it could hold |
| A fragment that fails a read | Reported, so that it is rewritten. It stays in the index, and is served if a later read succeeds |
| A holder that reported damage | No longer counted for safety, but asked when the holders do not suffice. It keeps its fragments until the object is dead |
| The newer control file | `generation-N` shows that it was synced. If it cannot be read the disk is damaged. An I/O error there stops the start |
| The last write to the control log | The salt follows it once it is synced. That mark is not synced itself, so for up to the kernel's write-back delay before a power loss, rot there still passes for a torn write |
| Files with other names | Left alone |
| The model's log | It only spares a refresh, so it may still be dropped at any error |

We first meant to keep suspects in the ledger, with a record to clear them. Asking the other nodes needs no record and no new protocol level, and it also reaches
the holders that 0.4.0 had struck off. It is sound because an object's id is never used with two codes, and node i only ever holds fragment i.
It also mends an object of which two holders have each lost a different segment.
