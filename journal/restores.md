# Seeing a restore, and numbering after it

## Whose folder it is

Three things that the node wrote decide, and any one of them can call a folder damaged.

- **The seal** is made anew at each start. A backup is taken while the node is stopped, so the start after it outdates the backup's seal, and any tool that
  puts the backup back brings a record that matches nothing. The seal rests on an inode and its time of birth, which `chmod`, `chown` and `mv` keep.
  An inode alone would not do, since ext4 hands a freed one out again at once.
- **The generation** of the newest control file, which shows a log that went back by itself.
- **The witness.** A folder whose generation is past the witness's has run at another path, and that counts as a reboot. A damaged folder writes the witness only
  once it has stored a new term or entry. Until then it has promised nothing that the true folder would lack.

A copy of a running node that is put back in place after a reboot, with no start in between, has the same seal. It is a disk snapshot to us.

## Numbers

A restored cluster has forgotten what it published, and what earlier restores published. Only the wall clock can order them. So a resume goes on from a million times
the Unix time, which stays below 2^53 for two more centuries.

0.4.0 promised a jump of at least a billion. That cannot be kept together with numbers that only rise: two resumes a minute apart would put the numbers 940 s ahead of
the clock, and a restore of an older backup within that time would fall below them. A faster rate would pass 2^53. We kept the order. A clock that is behind the
numbers, or implausible, still gives a billion. With such a clock, restoring an older backup can lower the numbers, and only chance and the size of the gap keep them from being used twice.

Components and findings take their next ids from the same number, so they need no state of their own. Both wait for protocol 5, which a restored backup of 0.4.0
reaches as its nodes start. If a member stays away then, findings keep their old counter until it returns or is removed.
