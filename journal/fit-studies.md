# Studies of the fit, up to release 0.5.0

All are of signed factors, and "this release" is 0.5.0. They stood in the manual then.

## Sudden events

Seeded scenes mixed scans, floods, late fills, drift, huge counts, corrections, expiry and killed nodes, on one node and on three. NumPy refitted each pinned version from the batches sent,
by continued ALS and by five random starts, or one or two above 30,000 cells.

| Build | Modes | Cells | Versions | Worst | Below 0.98 |
|---|---|---|---|---|---|
| 0b1a5b8, before broad scouts | 4 | 500 to 2.6M | 2,392 | 0.9914 | 0 |
| The same | 3 or 5 | 500 to 12,000 | 954 | 0.764 | 8 |
| 24006d7, on other seeds | 4 | 500 to 12,000, and 1.2M to 2.6M | 202 | 0.9986 | 0 |
| The same | 3 or 5 | 500 to 12,000 | 331 | 0.9941 | 0 |

That study's script is not in the repository. `bench/sudden_fit.py` plays like scenes, with four modes and no corrections, and adds the seeded refit and clients that rotate.
On 24006d7 the worst of its 132 versions had 0.9980.

    python3 bench/sudden_fit.py --seeds $(seq 1 12)

## Streams

The tables below were measured with release 0.4.0, whose gate was laxer and whose search made no splits. On this release, `drift` and `standard` above 2M cells, with seeds 901 and 907, had a worst ratio of 0.993
in 48 versions. [The journal](gate-bound.md#what-it-costs) has what the gate costs in freshness and work.

`bench/pinned_fit.py` sends a stream to three nodes at 150,000 entries a second, and pins versions meanwhile. It then rebuilds each
version's cells, and computes the refits of `tidecp verify`. There each random start runs in two orders of the modes, since neither is always the better.
The streams are the [standard one](../docs/benchmark.md#the-generator) and those of `bench/fit_streams.py`, and the seeds were not used in tuning.

    python3 bench/pinned_fit.py results --seeds $(seq 901 908) --random-every 6 --versions 12 --logs ONE_HOST THREE_HOSTS

| Stream | Cells above | Versions | With random starts | Worst | Median | Below 0.98 | Fit error |
|---|---|---|---|---|---|---|---|
| communities | 250k | 96 | 16 | 0.994 | 1.000 | 0 | 0.0006 |
| communities | 2M | 96 | 16 | 0.993 | 0.999 | 0 | 0.0004 |
| drift | 250k | 96 | 16 | 0.980 | 0.998 | 0 | 0.0002 |
| drift | 2M | 96 | 16 | 0.977 | 0.995 | 1 | 0.0002 |
| long-logs | 250k | 96 | 16 | 0.996 | 1.000 | 0 | 0.0006 |
| long-logs | 2M | 96 | 16 | 0.996 | 1.000 | 0 | 0.0011 |
| slow-scan | 250k | 96 | 16 | 0.993 | 0.999 | 0 | 0.0003 |
| slow-scan | 2M | 96 | 16 | 0.995 | 0.999 | 0 | 0.0002 |
| standard | 250k | 96 | 16 | 0.988 | 0.998 | 0 | 0.0002 |
| standard | 2M | 96 | 16 | 0.995 | 0.999 | 0 | 0.0005 |
| wide-logs | 250k | 96 | 16 | 0.993 | 0.998 | 0 | 0.0002 |
| wide-logs | 2M | 93 | 15 | 0.991 | 0.997 | 0 | 0.0003 |
| All |  | 1149 | 191 | 0.977 | 0.999 | 1 | 0.0011 |

The ratios are to the best refit, at rank 32 on log1p values, and the last column is the worst error of a reported fit. The random starts are most of the work,
so one version in six got them. One run was cut short by three versions. **The promise failed once, on `drift`, against the seeded refit.** That stream's communities exchange their members all the time.
The machines were virtual ones, with 8 cores. The real logs are public Zeek captures: 91,665 flows of one host from Active Countermeasures, and 19,833 of three hosts from
Stratosphere Laboratory. They are repeated to reach these sizes.

`build/fit_study` does the same with no cluster, by replaying a stream through rounds, the gate and refreshes. It also reports what each step costs,
and with `--measure-all` it checks the reported fit of every version.

| Stream | Flags | Ratio, worst / median |
|---|---|---|
| Raw counts | `--scenario classic --values count --seed 601` | 0.983 / 0.994 |
| Rank 128 | `--scenario many-campaigns --rank 128 --entries 600000 --seed 602` | 0.989 / 0.995 |
| Binary values | `--values binary --hours 8 --seed 603` | 0.989 / 0.992 |

Each also has `--batch-entries 20000 --lag-rounds 3 --checks 5 --random-starts 0 --measure-all`. The worst error of any version's fit was 0.0017.

## A billion nonzeros

    tidecp bench --entries 1460M --hours 8 --seed 701 --preload 1280M --rate 1.5M --seconds 120 --batch-entries 100k --readers 0 --nodes 1 --threads 6

The last version has 1,029,064,636 nonzeros, and 0.995 of the best fit among these refits of the same cells. They ran on 8 cores, by the steps of `tidecp verify`. The other seven random starts and continued ALS were not run.

| Model | Fit |
|---|---|
| The version, recomputed from one cell in 49, with a standard error of 0.0003 | 0.3408 |
| The seeded refit, stopped after 30 sweeps | 0.3421 |
| The same with an earlier rule for seeds, converged | 0.3424 |
| Three random starts, converged in 105 to 263 sweeps | 0.3130, 0.3226, 0.3313 |

## Late campaigns

    build/fit_study --scenario classic --entries 30000000 --batch-entries 30000 --checks 0 --seed 811

Over seeds 811 to 813, at that size and at a tenth of it, 70 of 72 late campaigns got a component. A run's median wait was 37 to 56 of its 1,000 batches, and the longest was 139.
On the same streams release 0.3.0 had 68 of 72, 46 to 52, and 373.

## Studies during the work on 0.6.0

`bench/sudden_fit.py` plays scans, floods, late fills, drift, huge counts, expiry and killed nodes on real clusters. It pins versions under load, and refits them with NumPy.
Of 1,030 nonnegative versions of up to a few million cells, none was below 0.98. The worst had 0.9917, and the worst error of a reported fit was 0.0009.

    python3 bench/sudden_fit.py --factors nonnegative --seeds $(seq 1 12)

`bench/pinned_fit.py` does the same for long streams, with the refits of `tidecp verify`. `build/fit_study` replays a stream with no cluster, and also reports what each step costs.

    build/fit_study --factors nonnegative --seed 22 --entries 6000000 --preload 4000000 --hours 4 --batch-entries 20000 \
        --checks 4 --random-starts 0 --contests 6 --most-sweeps 20 --measure-all

| That run | Worst ratio to a refit | Worst error of a reported fit |
|---|---|---|
| Nonnegative | 0.999 | 0.0005 |
| Signed | 0.999 | 0.0003 |

The largest tensor that was refitted had a billion nonzeros, and signed factors from an earlier release. Its version had 0.995 of the best refit's fit.
The sections above have that study and the other long ones. In those the promise failed for one version of 1,149, at 0.977, on communities that exchange their members all the time.
Components were not yet split then.

## The gate of release 0.6.0

Unlike the studies above, this one has both kinds of factors. Of 1,253 versions pinned under load on three nodes, **none was below 0.98.** The worst had 0.989, on `wide-logs`, and the worst error of a reported fit was 0.0020.

| Cells above | Streams | Seeds | Signed: versions, worst | Nonnegative | With random starts |
|---|---|---|---|---|---|
| 250k | All six | 9111, 9112, 9115, 9116 | 553, 0.993 | 542, 0.997 | 91 |
| 2M | All six | 9114 | 60, 0.989 | 60, 0.996 | 12 |
| 10M | standard | 9113 | 7, 0.999 | 7, 0.999 | 2 |
| 50M, up to 67M | standard | 9113, 9117 | 13, 0.993 | 11, 0.996 | 1 |

    python3 bench/pinned_fit.py out --factors KIND --seeds 9111 9112 9115 9116 --sizes 250k --versions 24 --random-every 12 --logs ONE_HOST THREE_HOSTS
    python3 bench/pinned_fit.py out --factors KIND --seeds 9114 --sizes 2M --versions 10 --random-every 10 --logs ONE_HOST THREE_HOSTS

**The builds had the released gate and search, but not quite the released flushes.** They had [a change for lagging rows](open-sums.md#the-rows-that-still-lag-a-second-attempt) that was then left out.
It acts only from a million cells on, and so could affect 161 of the versions. Before it, on c23b973b, 137 signed versions of up to 2.9M cells had 0.996 or more, on seed 9101.

A version cost about 9 core-seconds at 250k cells, 65 at 2M and 200 at 50M. The one set of random starts at 50M took about 45 core-minutes.

The script's 10M and 50M sizes are too slow as released: eight senders of 4,000 entries had reached 4M cells after 15 minutes on a busy machine.
So these runs used batches of 16,000, and 192 senders first loaded 1.25 entries for each cell of the size. That is commit e0a92638, which is not on main.
