# Recruits, and looks that sweep

Two ways to miss the 2% that [its study](the-two-percent-in-0.8.0.md) had shown. Figures are of replays on one thread, on a busy machine, one run each. Scenes are those of `creeping_fit`, and ratios are to NumPy's refits of the small tensor.

## Optima in which components cancel

### The problem

[One version had 0.9794](bugs/creeping_optimum_is_missed.md), and we had blamed a refresh that tried no random start. **That guess was wrong.** With 4 or 16 starts in every refresh, that version had the same fit.
From that state one try of four starts in 24 won, so about one start in a hundred, where NumPy has one in ten. Starts run on a core of 50,000 cells, whose fits of one model differed by up to 4%. A core four times as large had one win in 24 as well. Twins and rides had none.

It was also no lone case. Of six seeds of `growing` with raw counts at rank 4, with every second version of 90 judged, two had a miss, of 0.9752 and **0.9691**.

In each, the better model gives one more component to a place where three scans cross, each with holes that differ from hour to hour. One component becomes a pair that cancels, or two become three.
A fold should find that. But it fits the scans' rank-1 finds, and its best pair lacked exactly the weakest of the three, while ALS on the cells gained two allowances.
The inventory also stood for too long: until new finds had a sixth of the weakest component's energy, which at rank 4 is three allowances.

### The design

The cheapest component leaves its pattern and becomes a *recruit*: a copy of a blend of the crossed component and the finds that share its hosts. The crossed one becomes that blend too, and ALS parts them in 25 sweeps. Where no component has those hosts, two are sent.
It is tried only where a find with those hosts outweighs the allowance, so an ordinary stream never pays for it. An inventory in which patterns cross now stands for half an allowance at most.

| Design | Seed 885008 | Seed 6 | Seed 8 | Seconds in refreshes |
|---|---|---|---|---|
| Before | 0.9752 | 0.9852 | 0.9691 | 48, 132, 114 |
| A blurred copy of a component that already cancels | 0.9752 | | | 53 |
| A blurred copy of any component that shares hosts with finds | 0.9843 | | | 59 |
| And the inventory more often | 0.9843 | 0.9938 | 0.9693 | 56, 135, 120 |
| **The blend, with the inventory's finds too, and no early stop** | **0.9973** | **0.9974** | **0.9998** | 66, 155, 157 |

So such refreshes take 17 to 38% longer. These three seeds chose the design. The bar of one allowance for a find came after these runs. [New seeds](the-two-percent-in-0.8.0.md#after-the-fixes) ran on the final code.

**What failed.** A copy of a pure scan is a saddle: its columns are zero on the other scans' labels, and so is the gradient. In NumPy the copy had always worked, because a random start leaves traces everywhere.
With the finds at 0.3 of the anchor's norm, 5 of 18 starts on seed 8 reached the best optimum within 25 sweeps, and at the full norm 17. With the anchor left as it was, none did at the full norm. The usual tolerance of a contest stopped them on the saddle.
No draft of two recruits has been seen to win.

## Gains that need many components

### The problem

Looks had found a debt of 0.00 while 13 versions had under 0.987. The scene `holed` shows the same. Two large services with random holes take all 32 components, which overlap. No find comes near the weakest, but all could move to fit the new hours' holes, and the next refresh gained an allowance just by settling.
The gate knew of that only by the pace of earlier sweeps. It is zero after a load, and a few refreshes in a row halve it each.

On 5,000 cells, with checks forced on, that broke the promise: two of 50 versions had 0.9794 and 0.9788 of ALS continued from themselves.

### The design

If the model creeps, a look settles a copy on its core, as a refresh would. The gain after two sweeps, which fit the core's noise, raises the pace. So it is owed, calls for a refresh and is carried forward between looks, with no new state. Other models' looks are as before.

| Scene | Worst before | Now | Full refreshes before | Now |
|---|---|---|---|---|
| Those 5,000 cells | 0.9788 | 0.9852 | 10 | 24 |
| `holed` 1, 2.2M cells | 0.9867 | 0.9946 | 21 | 25 |
| `holed` 2 | 0.9892 | 0.9896, at the load | 41 | 44 |

For seed 1, refreshes and checks took 91 s for 84. For seed 2 they took 165 s for 105, but that run also tried recruits in every refresh, which the bar of one allowance has since ended.

**What is left** is a plateau that ALS crosses in hundreds of sweeps, also right after a refresh. Going on with runs that gain 0.05 or 0.02 of the allowance, and not 0.15, left the worst of three seeds at 0.987 for 0.988. So that was not kept.

## A probe that overruled its look

A check's own probe could clear the books with a debt of 0.6 to 1, and they stayed cleared if the look that it called for found more than 1. A look now starts from the books as they were. The test is `Look.ThatFailsUndoesTheVerdictOfTheProbeBeforeIt`.
