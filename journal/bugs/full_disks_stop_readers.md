# full_disks_stop_readers

Found by a model testing the core. With credentials, on really full disks, every query, lookup and export got 503. 0.6.0 answered them, unrecorded.

- **Cause.** Since [the audit fails closed](audit_fails_open.md), a request needs its line, and no room was set aside before the first one.
- **Fix.** A node holds 4 MiB in a file from its start. On a full disk it gives that up in steps to a short third series, which is thinned fairly like the others, and so never runs out. Thinning the usual series instead would have needed room for a copy of a 32 MiB file.
- **What remains.** A program that goes on taking every freed byte gets this room too in the end.
- **Test.** `AuditLogTest.GoesOnThroughEachTimeThatTheDiskIsFull`, which first shows that the usual series fails.
