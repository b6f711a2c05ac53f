# unlimited_window_leaves_hours_out

Found by a model testing backups. A cluster with no retention never modelled the hours that its backup, or its own past, had in the history.

- **Cause.** A window of 0 bins, which stands for all, was not widened, so that a forgotten flag would not load a month.
- **A first fix** widened on one node's word. It was undone, since it [erased kept components](forgotten_flag_erases_hours_components.md).
- **Fix.** The leader proposes `ModelAll` once no member has either flag. Components now [outlast any widening](forgotten_window_flag_erases_hours_components.md).
- **Cost.** Versions wait for that. If not all hours fit, each new leader tries once more.
- **Test.** `Archived.AllHoursAreModelledOnceNoMemberHasFlags`.
