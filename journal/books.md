# The ledger as books, and the end of protocol 4

## The problem

`ledger::State` had 20 fields, 14 more in a struct called `Later`, and 25 handlers in one class of 771 lines. A snapshot was that struct, field by field.
So a new field could only go at the very end, whatever it belonged to, and a changed struct anywhere below it broke the readers of old folders:
`upgrade.cc` said "whoever changes one of those must first copy it to this place". Cursors, sites and a larger book of findings were all about to cut into it.

## What was built (1b11486b)

- `State` is a list of books. Each has a file, its records, a `flaw()` that runs after every record and on every snapshot that is read, and a section with a name, a version and a size.
  `State` keeps only the 13 kinds of record that change several books. It is 203 lines, with 117 more of questions that span books.
- A record finds its book by overload. The build fails if no book takes it, or two do.
- `formats/format5_structs.h` has frozen copies of what 0.4.0 and 0.5.0 stored. Below level 6 everything is converted to those and written as format 5. Formats 2 and 3 are read into them too.

Three books were added or replaced in the hour after, by three different changes, and none touched the writer of sections.

## Options

These were weighed on paper, and only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How books join | Fields of `State`, at the price of renaming some 470 lines | Inheriting from all books keeps every old name, but any book can then reach any field, and nothing is split but the file |
| Records that change several books | `State` calls each book in turn | Handing every record to every book hides the order, which must match 0.5.0's exactly |
| Converting to format 5 | One template that copies structs field by field, and leaves out the fields that were added at the end | About 60 conversions by hand, in both directions |
| A new field below level 6 | It is left out, on every node alike, since the proposer too applies the bytes | Refusing the record would stop publishing if the engine ever set such a field early |
| A broken invariant | The node crashes | Going on would answer from a state that is known to be wrong. So the invariants are cheap and sure, and the fuzzer checks them after any record |

## What of protocol 4 had to stay

Nothing is sent or written in it any more. But a folder of 0.4.0 holds records that were applied under its rules, and each node's snapshot is from another point of that log.
A node that replayed them under later rules would part from its peers: a longer retention would restart the attempt, and a generic tensor would be cut in other places.
So the books keep those rules behind `Roster::is_of_first_releases()`, for replay only.

A cluster's level is its members' lowest. With one member of 0.4.0 gone for good, the level would stay 4, at which this release cannot compute, and a member cannot be removed without computing.

| Way out | Verdict |
|---|---|
| Wait for every member | Loses a minority's tolerance at the upgrade |
| Let any boot of this release lift the others | A node of 0.5.0 in the same cluster would apply that record differently, in silence |
| Propose a boot in the absent member's name | It would count as up, and its disk as rolled back when it came |
| A record of its own, `Raise`, once no member last ran 0.5.0 | Built. 0.5.0 cannot misread it, since it cannot read it |

The witness of 0.4.0 is taken over once, by a rename. Handing it back, control files of format 2, the resume that keeps the cluster's id, and the wait for old pins are deleted.

## What went wrong

- **A new cluster has no level either.** A node that booted just before the Charter proposed `Raise`, which killed founders of 0.5.0. `tidecp_previous` could not show the crash, since it reads format 6.
  Only the real program did. The first guess was that the founders' lowest level was computed wrongly. It was right, and no Charter had been proposed yet. `Raise` now waits for the founding.
- `Traps.GrowingFromFiveToNineSurvivesLosingFourOfTheFive` failed after a shift in timing. It wiped four nodes as soon as the *leader* had applied the ninth voter.
  Until a survivor knows that, [the old eight also decide](agreement.md), and four are no minority of eight. Polling every 50 µs in place of every millisecond made it fail again on a commit where it passed.
  It now waits for one survivor, at 50 µs.

## Checked against the real 0.5.0

Three nodes of 0.5.0 took 18,000 batches from as many producers, with pins. Two were upgraded, and 36,000 more batches followed, enough log for snapshots.
The third node was then emptied and caught up from them, and the two went back to 0.5.0 on their own folders. After a full upgrade and a crash of all nodes,
`covers` was the same on all three, as at each step before. `tests/test_rolling_upgrade.py` passes with that program too.
