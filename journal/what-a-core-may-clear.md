# What a core may clear

It amends [the search on a core](search-on-a-core.md) and [checks on cores](checks-on-cores.md). Times are processor seconds of the nodes on a machine that was two to three times oversubscribed, and each is one run.

## The problem

0.8.0 took "this sample showed no gain" for "there is none". Ten of twelve large scenes that were drawn at random had 0.80 to 0.95 of a refit's fit. The standard stream of one day hid that, since it has few bins and no dense service.

A core's *grain* is the energy that one of its light labels stands for. On the standard stream it is 0.05 of the lightest pattern that matters. Beside a dense service it is 3 to 130 times that pattern, because a core keeps every time bin and has a fixed number of cells.

## The rules

**Only what could have seen a gain may clear it.**

| Rule | Where |
|---|---|
| A. All cells that share two light labels count as one, and are left out of a core if together they outweigh the grain | `core_tensor.cc` |
| B. A core cannot end a refresh if four grains outweigh what matters (it is *coarse*), or if 0.3 allowances of its lead were not collected. *Open contests* then run on all cells until they gain nothing | `open_contest.cc` |
| C. A coarse look clears nothing, and calls for a refresh. A probe owes a pattern of one grain, or of four if it is coarse even at a look's size. Looks hold no contests, whose gain was only a lower bound | `check.cc` |
| D. A crowded model owes one allowance for 2% of growth. Only a search with all twins clears that, and halves the rate if it gains little | `debt.cc`, `refresh.cc` |

## What each rule gains

These are from a throwaway prototype on real clusters: the share of the best known fit, and then seconds.

| Change | A month of the standard stream | Sweeps beside a service | Recurring pairs | A sweep in every hour |
|---|---|---|---|---|
| None | 0.934, 47 | 0.805, 30 | 0.965, 48 | 0.920, 193 |
| 0.7.0 | 1.000, 68 | 1.000, 50 | 0.997, 40 | 1.001, 824 |
| Not kept: more cores while the last one gained | 0.963, 82 | | 0.965, 58 | |
| Not kept: join the lifted model, and prune on all cells | 0.985, 47 | | 0.965, 61 | |
| A | 0.994, 47 | | 1.000, 36 | |
| B, if coarse | 0.995, 56 | 1.000, 41 | 0.964, 50 | |
| B, if misled | 0.997, 54 | | 1.000, 57 | |
| A and B | | | | 0.920, 208 |
| A to C | | | | 1.001, 405 |
| A to D | 0.993 to 0.999, 52 | 1.000, 40 | 1.000, 38 | 1.001, 467 |

For two services with random holes, the worst of 24 versions had 0.973 with no rule, 0.984 with A to C, and 0.987 with D. Longer ALS gave 0.976, and a standing debt of 0.35 allowances 0.980.
Open contests in every refresh took the standard stream from 170,000 entries a core-second to 109,000, and D for every model took its median freshness from 0.4 to 5.7 s. So both have conditions.

## Where the product differs from the prototype

**Seeds come from a race.** Members took turns before, so beyond 32 of them most offered none. Now each draws among its own cells, and the earliest finishers win, merged up the tree. Members hold different sources, so a sum over sources is scaled by their number. A unit test has 40 members.

**Scouts start as on a core,** with broad ones among them, and get a sweep and a half in place of two. Their widened model is also offered to `fold`, which needs only Gram matrices.

**A party stops the contests only by a bound.** A small gain calls for another party if its best scout, set against every weaker component, would gain 0.2 allowances. There is no cap on their number.

**Short memory narrows the party,** down to 16 columns, and more of them must then be idle. A core that memory has shrunk is coarse, and so is one for a fit so poor that no core is fine enough. So the manual lost both of its exceptions. One drawn scene had the same fits under a limit of 330 MB as 0.7.0 had with none, and peaked at 204 MB.

**No stored format changed.** D's rate is the `pace` that the watch already had. The growth that non-thorough refreshes carry over is not stored, so a recovery forgets at most a quarter of an allowance. A second bit in the books marks a model that this release has searched. 0.8.0 takes that bit for a doubt, and its own refresh clears it. We did not reuse 0.4.0's mark, which refuses batches on a cluster that is past its room, as one may be while a node restarts.

## What failed, and wrong guesses

**We expected the open contests to be the cost, and it was the blind core.** At 5M cells a party takes 0.4 s, and the search of a coarse core 5 to 10 s. At rank 128 they took 2 s and 130 s. The first draft tried all twins in every refresh of a crowded model, and drew a second core for each false lead. Now gains on a coarse core are doubted, twins wait until growth is owed, and a search that was upset is not repeated. That rank's refreshes took 11 to 60 s after the first two changes.

**Raking made a phantom on a fine core.** A drawn scene at rank 4 had 0.971 with a grain of 0.08. A community of energy 47,000 weighed 135,000 on every core, and displaced a pattern of 65,000. It shared its port with light pairs, which a core leaves out, and raking raised its weights to make up the port's slice. A slice that lacks over three standard errors is no longer raked. The one party that followed had missed the pattern too, so after a load or a false lead of an allowance three must be idle.

**The bar for folds was too high for one party.** At rank 128, with about 50 webs of crossing scans beside a dense service, the ratio slid from 1.018 to 0.985 over 35 refreshes. A fold must lead by an allowance, and a party shows only a part of that. Open contests now ask for a fifth, and the worst of that scene's 17 versions then had 0.9993 of an independent refit.

**A core that found nothing left a model of zeros,** for which nothing "matters". Such a core now counts as coarse.

**One more broadcast in each probe** made two timing-sensitive simulations fail. The grain is the same on every member, so it was not needed.

Not tried: drawing labels by the residual, which a service's random holes would dominate as its cells do, and searching a coarse core with only the components that it resolves. That second one should remove most of what the blind core still costs.

## Results

The five scripts that showed the bugs had 0.997, 1.000, 1.000, 1.000 and, for shared services, 0.988. Both sets of real logs had 0.998 or more of `verify`'s best refit.

Drawn scenes had 3 to 6 million cells, 24 to 2,000 bins, ranks 4 to 128, both kinds of factors, all kinds of values, late rows, and 1 to 8 nodes. Some had expiry, and one a kill. Seven versions of each were judged against the planted model.
Of 15 scenes, played as the rules were built, one missed: the phantom above. The worst of the others had 0.993. Four new scenes after the last change had 0.996 at worst.

| Scene | 0.8.0 | 0.7.0 | Now |
|---|---|---|---|
| 720 bins, rank 16, binary values | 0.929, 80 | 1.000, 56 | 0.998, 53 |
| 24 bins, rank 8, raw counts | | 0.996, 102 | 0.996, 101 |
| 336 bins, nonnegative, raw counts | | 1.000, 124 | 1.000, 257 |

The last row ran under that limit of 330 MB, and before upset searches stopped being repeated.

The standard stream held no open contest. One node took 52.2 and 49.8 s for `generate --entries 30M`, against 46.8 and 46.0 for 0.8.0, side by side and at the same fit. That includes the cost of [rows that keep up](bugs/K8.md#at-any-size), which we did not measure apart there.

## What stays

- Twins and random starts see only the core. A rugged model that is not crowded has no guard like D.
- Holes and inventories come from the core, however coarse.
- A tensor with a coarse core is refreshed whenever a look would have been due, which is after 2 to 6% of growth, unless a probe can stand in.
