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

A restored cluster has forgotten what it published, and what earlier restores published. Only the wall clock can order them. Three things must hold:
numbers rise whichever backup is restored, each resume adds at least a billion, and all stay below 2^53, where JSON's numbers are exact.

So a resume goes on from a number that belongs to the time, and nothing may get ahead of that. A resume that comes before the clock has earned a billion must wait.
There is no other way. Restore a backup, resume, resume again, and restore the same backup: the last resume knows only the backup and the clock, and must pass the one before it.

2^53 is only nine million billions. An even pace would last for a century at one resume in six minutes, which a new cluster that is being tried out would feel at once.
So the pace starts at a billion a second, and halves whenever the cluster's age has about doubled (`cluster/ledger/skip.cc`):

| Age | The least time between two resumes that build on each other |
|---|---|
| 2 days | 1 s |
| A month | 8 s |
| A year | 61 s |
| 4 years | 204 s |
| From 8.5 years to the year 2160 | 1,000 s |

The first resume never waits, nor does the restore of any backup that is older than that. The age counts from the recorded birth, which is a day before the founding by the founders' middle clock. All backups of a cluster must agree on it,
so a cluster that had a batch before it spoke protocol 5 never gets one, and counts from the start of 2027. Only a backup of before the first batch can lack a birth that later ones have.

A clock that is implausible, before the birth or behind the numbers gives a billion or more, with no wait. With such a clock, restoring an older backup can lower the numbers,
and only chance and the size of the gap keep them from being used twice.

| Rejected | Because |
|---|---|
| A shorter jump instead of the wait | It breaks the promise of a billion. It was built first. |
| Always a billion, with no wait | A later restore falls below it, and then counts up into numbers that were used. |
| The highest number in the witness | A reboot or another machine loses it. |

Components and findings take their next ids from the same number, so they need no state of their own. None of this waits for protocol 5, which a restored
backup of 0.4.0 does not reach while a member stays away. A resume among upgraded nodes gives the cluster a new id, which no node of 0.4.0 follows, so it may commit
a new kind of record, `Renumber`. If a node of 0.4.0 takes part, it commits that release's `Skip`. That always adds one to two billion, so each
further such resume may put the numbers ahead of the clock by up to twice the time in the table. Findings then keep their old counter until all members are upgraded.
