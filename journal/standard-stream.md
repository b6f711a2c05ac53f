# The standard stream

## The problem

Every speed figure and most fit figures rest on one generated stream, so it must not be easy, and it must
be checkable. It has to do three things that pull apart:

- Reach 30 billion nonzeros from hundreds of generators that share nothing.
- Have a best fit between 0.25 and 0.9 at every size and moment. A generator that samples cells thinly from
  dense factors has a best fit near zero, and then "within 2%" means nothing.
- Say how many cells a prefix has, so that a cluster's count can be checked without storing the cells.

## Cells are numbered, not sampled

The study's generator draws each entry from Zipf factors. How densely that fills a block depends on the
stream's size, and so does the fit. Its cell count could only be estimated: a HyperLogLog is off by some
tenths of a percent, which at 30 billion hides thousands of lost batches. Neither was built at scale.

Here each campaign maps the numbers 0, 1, 2... to distinct cells of an hour, and campaigns share no cells. An
entry either takes the next number or repeats an earlier one, on a fixed even schedule. So any batch can be
made alone, and the cell count of any prefix is a sum of a few hundred terms. A test compares it with a
hash set after every batch, in all scenarios. At 2.4G entries a census of one cell in 48 gave 1,627.9M
against the formula's 1,627.7M.

Noise must be skewed and still never draw a cell twice. A source's j-th cell takes its destination from the
j-th of disjoint strata, which are narrow among the popular destinations.

A block is filled source by source. Filled in random order, a first hour that is a tenth done would be a
block of density 0.1, of which rank 1 explains a tenth. This way the planted fit is 0.59 from the first
hundredth of an hour, and is lowest, 0.45, halfway through the second hour. The cost is that a batch names fewer
distinct clients of a service than a random order would. Entries are shuffled within each batch, so no
sort gets its work done for it.

## What went wrong

| Symptom | Cause | Change |
|---|---|---|
| For 2 of 3 seeds, some hour had only 1% or 5% of its sources new | Services were sized independently, and an unlucky sum crowded out the visitors | Smaller shares still failed 1 seed in 20. Sizes now come from a low-discrepancy sequence, so their sum barely varies (54e6b07) |
| 1 of 12 beacons got a component at rank 32, in streams of 1M to 2M entries | A beacon of three sources is three cells an hour at any size | Two of the four are botnets with 0.1% of the cells. The other two stay, as the faint patterns that the product misses |
| The demo found none of its 8 scans | Clients who joined a service, a fifth of its size, made a second component that outweighed every scan. The engine also spent components on pairs that cancelled | Joiners are a sixteenth, and scans are longer and stronger (bae3243). The demo then found 7 of 8. That tuned the stream to be findable, so recall on it says little about real scans |
| 8M entries/s from a few multiplications an entry | The guess was the shuffle of five columns, and rewriting it gained nothing. It was glibc returning each batch's memory to the kernel | 25M entries/s once the heap is kept. The binary links jemalloc |

## What it does not have

Hours are all the same size, where real traffic has fewer flows at night; only the counts are diurnal.
Campaigns start on the hour. Noise rarely uses the same source, destination and port in two hours, except for
popular destinations. Real logs are the check on all of these.
