# Probing the open bins, and expiry with no sweep

The miniatures on this page have given way to [cores](checks-on-cores.md).

The aim was about 200 ns an entry for probes, looks and full refreshes together, with no version waiting for a check. **Looks and most expiries became nearly free, but the aim was missed.**

## The problem

`bench/stages.py` on `tidecp bench --window 300M --nodes 1 --threads 8 --seed 5101`, in nanoseconds an entry. Each column is one run. The machine was shared, and far busier for the second and third.

| Stage | Limit | Before | First version | With the fixes below |
|---|---|---|---|---|
| Probes | 45 with looks | 201 | 350 | 158 |
| Looks | | 163 | 0 | 0 |
| Full refreshes | 70 | 191 | 232, with a rehearsal of 70 | 219, with the rounds' new check of hosts |
| Catching up | | 26 | 55 | 58, after a refresh that the busy machine made last 20 s |

A probe read all changes since the last look, and made a new miniature of them each time. Its bound had a cross term, 2 sqrt(rival x suspect), against each weak component.
After a full refresh that term had the whole rival in it, so a look soon followed. On 261 nodes those looks were the longest gaps between versions. A check beside a refresh began only once the gate had closed, on the rounds' thread.

## The bound

A rank-1 pattern's energy is a sum over time bins, since each bin has its own entry in the time column. The closed bins have not changed since the last look, so no pattern has more there than that look's best rival, r.
If the k-th best pattern in the open bins *whole* has o(k), the k-th weakest component may lose to at most r + o(k). There is no cross term, and the thin slices of a slow block are seen together.

Late changes are booked in full, or scouted as before with the cross term, whichever costs less. On the standard stream they come to 0.4 of the allowance in an hour, which is half of the debt.

**Why it is as safe.** In a tensor with a miniature, a probe's alarm only ever called a look, which could overrule it. So the gate was never keener than a look, and the new probe scouts the same miniature with a denser sample.
Most probes send 16 scouts, half of whose cells are the newest changes, and keep the best four seeds of the last one. A full party goes out where a look was due, after the bins are read anew, and always if light patterns could matter.
That probe replaces the look only if the fit is between 0.25 and 0.5 and not in doubt, sweeps gain little, and no component's share has moved by 30%.

The miniature's labels are chosen at the look. A scanner that comes later would be left out 15 times in 16, so each probe weighs its changes, and reads the open bins anew if a label has become heavy.

## Each change

`fit_study` on one thread, in microseconds an entry, one run each. The rounds were redesigned between the first two rows.

| Standard stream, 50M cells, an hour and a half | Probes | Looks | Full refreshes |
|---|---|---|---|
| Before | 100 took 0.75 | 19 took 1.08 | 0.20 |
| The open miniature, and probes in place of looks | 129 took 0.80 | 1 took 0.05 | 0.20 |
| 16 scouts, only the labels that cells name, and late changes scouted later | 136 took 0.77, on a busier machine. A usual one fell from 90 ms to 45 | 0 | 0.22 |

On real logs over many months, probes and looks together went from 5.8 to 2.4, on different stretches of one stream.

With five-minute bins at 10M cells, ten expiries took 85 ms each, where a full refresh takes 1.2 to 2.3 s. At five checks the fit had 0.999 of three more sweeps', and 99.9% of the hosts' rows were within 10%.

## Expiry

Least-squares rows P have the MTTKRP P (N + E), with N and E the normal matrices of the bins that stay and go. Subtracting the expired cells' MTTKRP gives the rows of the rest, and no other cell is read.
The rivals stay valid, since no pattern gains by losing bins. Subtraction alone was known to fall to 0.94 of a refit, so a sweep still comes once a sixth of the window has changed. An 8-hour window therefore gains nothing.

Rewriting all rows would also drop the dead labels, but by the profile costs two fifths of a full refresh. So they keep a row of about zero until the sweep.

## Checks of the final gate

| Check, with short refits unless it is the last | Versions | Worst ratio to a refit | Worst error of the fit |
|---|---|---|---|
| `bench/pinned_fit.py`, standard, seed 8402, 3.4M to 3.8M cells | 6 | 0.999 | 0.0016 |
| `fit_study` on `drift`, 3M to 3.4M cells | 3 | 0.999 | 0.0000 |
| `bench/sudden_fit.py`, nonnegative, seeds 8501 and 8502, too small for a miniature | 32 | 1.000 | 0.0000 |

Only the `OpenBins` and `Expiry` tests attack the new bound with sudden events. **The study of 1,000 versions is still owed,** and so is a timing on a quiet machine.
With fewer looks the reported fit is corrected less often. It was low by about its whole uncertainty, so the rounds' discount for optimism now seems too large.

## Wrong guesses

- **A label that is nearly heavy in the new changes calls for new labels.** Three sampled cells make one, and some light label always has three. The open bins were read again 10 to 20 times an hour. The bar is now eight.
- **That bar can use the look's energy.** The new choice used the present energy, so a label between the two set off a new reading at every probe. That is the 350 above.
- **An expiry's step should use the cache's shortfall, as a round does.** The first mode's step follows the kept cells' residual, which the cache takes to be zero. The second mode then undid it twice over, and the reported fit lost 0.0005 at each expiry.
- **Cells are a probe's cost.** At 50M cells rows were over half of it.
- **A refresher may be passed by value.** It held a reference into itself, found no miniature, and made a full refresh of every failed probe.

## Not built

| Idea | Why not |
|---|---|
| The spectral bound on the open bin's positive residual | It takes 36 passes over all of the bin, where a probe makes six over 3% of it, and it is for nonnegative models only |
| A standing miniature of all bins | Looks became rare, so it would save only a fifth of a full refresh, and hold 5% of the cells for good |
| Counting the best find against only a few components | At rank 128, and on logs of many sites, this caution causes most full refreshes: one look owed 15 allowances, and the refresh gained 0.2. But it is what stops [many small scans](bugs/small_scans_pass_the_probe.md). A calm tensor now bears 0.15 more debt instead, which was not measured |
| Closing an open bin once the changes have left it | The two bins' best finds would add up, where together they are hardly more than one |
| Fewer passes in a sweep | A calm refresh makes three, of 34 ns an entry each. Sums by file would give time with the destinations' pass, and ending with the sources would spare the check of hosts. These are the next steps |
