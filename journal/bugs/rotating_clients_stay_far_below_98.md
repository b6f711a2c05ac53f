# rotating_clients_stay_far_below_98

**Found by:** a model testing the answers. 0.4.0 has it too.

**How it showed:** 32 services, whose clients move to the next of four servers every hour, in 2.3 million cells. The idle cluster stayed at 0.70 to 0.92 of one random start's fit.
A replay in 40 batches, with noise, had 0.41. Tiny tensors of five modes with a like structure had 0.76 at rank 2.

**Causes and fixes:**

1. A service is 16 equal blocks, and one component over all of them holds as much as four. But a block is a local optimum, so a scout from a cell stayed there. Probes, looks and the seeded refit were as blind.
   Now one scout in eight is *broad*.
2. Some components gain only together. With two servers, a broad component and one with signs fit a service exactly, where blocks take four. Only crowded or small models met a random start.
   Now any model gets *random contests*. A large tensor rehearses them on its miniature (`src/cp/rehearsal.cc`).
3. With broad components in place, what is left of the services gives dozens of finds that overlap. They count cells twice, and pruning then dropped real components for them.
   So a find with twice the weakest component's energy lost every contest. Now such a contest is held again for the best find alone.

**Tests:** `src/cp/broad_patterns_test.cc`.

**Other structures:** 160 throwaway replays had rotations, shifts, Latin squares, bands and diagonals, in 1 to 30 batches. They had 10,000 to 60,000 cells and no free work, to stand for large tensors.
Of 362 versions, 45 were under 0.98 of the best of ten random starts with only broad scouts. With all three fixes 7 were, and the worst had 0.77.
With the usual free work, and in those that were also run at 300,000 cells or more, only one kind stayed below, until starts had both signs: [thin_latin_squares_stay_below_98](thin_latin_squares_stay_below_98.md).

**Starts with both signs:** One of the five-mode scenes, of 1,900 cells at rank 2, still had 0.87 in one cluster of eight. Its best model is a broad component and a partner with signs, which
positive starts seldom reach. Now every other start of random contests and free escapes has both signs, in all modes but time. Random contests end after two losses, one of each kind, or four after a small load.
In 80 replays of that scene's first six batches, 38 of 480 versions were below 0.98, and now none is. Of 40 like loads with 44,000 or 220,000 cells, 16 were below, and now none of 80 with 22,000 or 67,000 is.
The test is `TwoComponentsOfWhichOneHasBothSignsHoldAServiceWhole`. It costs one more random contest wherever one is due.
Signs in every start broke `SweepsGoOnWhileScansThatCrossGain`, which needs a positive one. With signs in time too, or in only half the columns, 5 to 12 of those 80 loads stayed below.

**Cost:** Refreshes of the standard stream took 10.9 us an entry where they had taken 10.1, and the full ones among them 6.0 for 4.7. That was one run each on a busy machine, of
`fit_study --entries 12000000 --hours 12 --retain-bins 8 --batch-entries 60000 --checks 0 --seed 6`. Real logs and the largest tensors were not timed.
Where random contests win, they are frequent: the full refreshes of the replay in 40 batches took 88 s of processor time, where they had taken 20 s.

**Wrong guesses:**

- Broad scouts in place of some others, with every find counted. They blended a flood with its victim's service, which then lost its id.
- Scouts that start from a random start's components, with no crossing. Each is fitted alone, so they missed what gains only together.
- Leaving out the finds that stronger ones predict did not mend the third cause.
