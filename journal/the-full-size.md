# The full size on 48 machines

## The questions

No run of 0.8.0 held more than 9 billion nonzeros, or 190 million on a machine. The brief's 30 billion put 625 million on each of 48.

1. **Does a machine of four cores, 16 GB and 25 GB of disk hold 625 million cells, and what do its load, its saves and its refresh then cost?** One machine cannot show this beside real links and real neighbours. A quarter of the machines with a quarter of the tensor is the least that can, and it also has the 8 billion cells at which a refresh took 163 s. This runs first, so that the work on speed aims at the right things.
2. **How long do 48 machines take to load 30 billion nonzeros, how fresh is the feed through a refresh, an hour's end and an expiry, and what do the machines wait for?** That runs once the work has landed.
