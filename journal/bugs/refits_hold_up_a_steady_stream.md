# refits_hold_up_a_steady_stream

Found by a model testing the fixes of the fit. A steady stream stops for 7 to 10 s at a time, again and again, where 0.6.0 stopped for 1 s.

- Promise: BR1 (no refitting from scratch), model.md ("a steady stream seldom waits"), api.md (an acknowledgement comes once the batch is durable). It makes the known ack_waits_for_refresh and K13 many times worse. 0.6.0 passes.
- Trigger: plain use with default settings and one thread. There are 40 steady services of like size, so rank 32 leaves some out. After 7 million cells, the same traffic goes on at 6,500 cells a second. In the control there are 30 services.
- Cause: a service that is left out is a decisive pattern for ever, and the gate closes every few batches. Chooser::restart() in src/cp/search/effort.cc then builds a model from nothing whenever has_changed(), here about every 20 batches, and hold_fine_contests() adds three contests. Both run behind the closed gate, gain nothing, and never back off.
- **Fix.** Each refit from nothing that gains nothing earns the next eight times as slowly, down to one in 32 allowances of change. A sudden pattern or a large gain still brings one at once, and only those bring the three fine contests. On a machine with twice as many busy threads as cores, no acknowledgement then took over 4 s, and the slowest 3.9 s and 1.5 s in two runs. In 0.6.0 it was 0.2 s.
- **What failed.** Backing off alone broke `Search.ComponentsThatCancelGiveWayTogether`, since only that refit replaces a pair that the services have outgrown. It now also runs whenever finds outweigh the prices of such a family. And with an inventory in every look, three acknowledgements still took over 4 s. A look that has found a decisive pattern now takes none.
- **What remains.** Random starts are still earned by growth, one for each fifth of the tensor. Versions wait for them as for any full refresh.
- **Test.** `Effort.RefitsThatGainNothingBackOff`: 167 sweeps before, against 47 with no refits.
