# overlapping_services_stay_merged

**Found by:** a model testing the fixes to the fit. 0.4.0 has it too.

**How it showed:** In a tensor of 2.2 million cells, one service after another got a neighbour that shares nine tenths of its hosts, ports and hours. Each stayed merged with its neighbour, and
the idle, exact version fell to 0.978 of a refit's fit, while half of its components held only noise.

**Cause:** Seeds fell on the noise. The scouts for splits saw some of the pairs, but each promised under 30% of the allowance, so the losses added up.

**Fix:** The promises of splits count together, and need only be 10% of the allowance if the weakest component holds next to nothing. While one is so spare, split contests go on
until three in a row gain nothing. It is still a random search: the worst version of 8 runs had 0.987.

**Test:** `src/cp/search_test.cc`, `ThatEachGainLittleAreMadeTogether`.

**Cost:** A full refresh of a model with a spare component scouts for splits three times or more, for once before.

**Wrong guesses:** The lower thresholds alone left 0.982, and twelve more sweeps of the challenger 0.980. A contest tries a component at one random time, so it takes several.
