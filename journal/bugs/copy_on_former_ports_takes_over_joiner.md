# copy_on_former_ports_takes_over_joiner

**Found by:** a model testing the fixes to agreement

**Open.** If the original moves to new ports and its copy starts on the former ones, the copy calls a member that joined later. The original then lacked acknowledged batches, and stopped publishing.

**Cause:** A folder counts as a copy only if its own address has changed. At the same addresses it looks like a restore in place, which must call every member.

Give the copy the new addresses. 0.4.0 fails there too.
