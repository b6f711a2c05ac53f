# Decompositions and campaigns

## The problem

Analysts read factors to see attacks, but no planted attack of the standard stream has a component in the cluster's model: 0 of 16 on two seeds. Each has far less energy than the weakest component.

## The design

The asked node gathers the cells with a query, and fits them alone with `cp::Als` and the contests of `cp::Search`. A million cells are 20 MB to move, so a team would add only messages.
The work is counted and the seed is fixed, so nodes with as many threads give the same model.

A finding's cells are a *box*: a set of keys in each mode. One query asks for the union of all boxes, and the owners drop the cells that lie in none, so a scanner's ordinary traffic never travels.
A box may hold a few ordinary cells between the same hosts and ports.

## Which findings share a component

`bench/campaigns.py` adds four campaigns of several scanners to the standard stream. The first design ran on seeds 1 and 2, and the second was chosen on seed 1.

| | Four modes, least gain 0.4 | **Without times, least gain 0.6** |
|---|---|---|
| Attacks with a component of their own | 14 of 16 | 8 of 8 |
| 5 scanners of a whole network, and 12 of 80% of one | Whole | Whole |
| 8 scanners of random halves of one | Split | Whole |
| 6 scanners of one, each in another hour | Split | Whole |
| Components, and fit | 25, 0.72 | 14, 0.47 |

- **The best fit is the wrong aim.** With rank to spare, least squares gives each scanner its own component. So a component stays only if it explains 0.6 of one finding's energy that the others could not.
  Two findings with a cosine of c gain 1 - c from a second component, so they share one from about 0.4. A component that overlaps no other needs only 0.2, or a scan of two unlike targets would have none.
- **Scanners that take turns are orthogonal** in four modes, so no threshold joins them. A scan of 40 new ports each hour is no product either, and I take it to be the attack that each seed missed. The components are
  therefore found on the norms of the fibres, and the times are solved afterwards. The fit that is reported is that of all four modes, which is why it fell.

Eight campaigns of 2 to 8 scanners were also hidden among 20, 300 and 3,000 lone scans. At rank 32 the components with several findings had exactly those sizes each time, after 0.1, 0.3 and 1.6 s.

## On new seeds

On seeds 101 to 103, with `--entries 5600000`, all 24 attacks had a component of their own, against none in the cluster's model. Three kinds of campaign were whole each time.
**The scanners of random halves were whole in only one of three,** so they lie at the threshold, and seed 1 flattered it.

| A million cells on four threads, at rank | 4 | 16 | 32 | 64 |
|---|---|---|---|---|
| Seconds on seed 101 | 1.6 | 2.5 | 2.5 | 3.8 |
| On seed 102, with a busier machine | 3.3 | 5.2 | 6.3 | Cut off |
| On seed 1, under a load of 230 | 3.2 | 4.8 | 5.9 | 14.2 |

A million sources with one cell each took 3.8 s at rank 16 on three threads, and 650 MB. The memory that a decomposition books beforehand is fitted to that one case.

## Not done

A campaign has no id, and each request finds it anew. Nothing is cached, so 400 analysts who open that page together wait their turn. No real log with a campaign was at hand.
