# Seeing a restore, and numbering after it

## Whose folder it is

Three things that the node wrote decide, and any one of them can call a folder damaged.

- **The seal** is made anew at each start. A backup is taken while the node is stopped, so the start after it outdates the backup's seal, and any tool that
  puts the backup back brings a record that matches nothing. The seal rests on an inode and its time of birth, which `chmod`, `chown` and `mv` keep.
  An inode alone would not do, since ext4 hands a freed one out again at once.
- **The generation** of the newest control file, which shows a log that went back by itself.
- **The witness.** A folder whose generation is past the witness's has run at another path, and that counts as a reboot. A damaged folder writes the witness only
  once it has been welcomed, so the true folder is still sound if it is put back before that. It then lacks what the damaged one stored, and that is safe.
  A damaged disk counts only where all voters agree and at most a minority is damaged, so every majority has another disk that holds the same. Or it counts
  under a mandate, whose leader serves nothing until a majority is sound.

A copy of a running node that is put back in place after a reboot, with no start in between, has the same seal. It is a disk snapshot to us.

## Numbers

A restored cluster has forgotten what it published, and what earlier restores published. Only the wall clock can order them. So a resume goes on from a million times
the Unix time, which stays below 2^53 for two more centuries.

0.4.0 promised a jump of at least a billion. That cannot be kept together with numbers that only rise: two resumes a minute apart would put the numbers 940 s ahead of
the clock, and a restore of an older backup within that time would fall below them. A faster rate would pass 2^53. We kept the order. A clock that is behind the
numbers, or implausible, still gives a billion. With such a clock, restoring an older backup can lower the numbers, and only chance and the size of the gap keep them from being used twice.

Components and findings take their next ids from the same number, so they need no state of their own. None of this waits for protocol 5, which a restored
backup of 0.4.0 does not reach while a member stays away. A resume among upgraded nodes gives the cluster a new id, which no node of 0.4.0 follows, so it may commit
a new kind of record, `Renumber`. If a node of 0.4.0 takes part, it commits that release's `Skip`. That always adds one to two billion, so each
further such resume may put the numbers up to 2,000 s ahead of the clock. Findings then keep their old counter until all members are upgraded.
