# creeping_optimum_is_missed

**Found by:** a model that judged [the 2% in 0.8.0](../the-two-percent-in-0.8.0.md). It is open.

**How it showed:** the `growing` scene of `creeping_fit`, seed 885008, with `--values count` and signed factors of rank 4. The version of 69 batches had 2.0M cells and a fit of 0.2050, which is 0.9794 of a random start's 0.2093. Two replays gave 0.9794 and 0.9792.

**Cause,** from the log and the code: the better model has three components that cancel, each with four to six times the tensor's energy. One random start in ten finds it.
It led by 1.4% three batches earlier, so no batch was sudden. The gate did close, and a full refresh ran. But a calm refresh earns random starts only by growth, about one try for 12%, and this one had none.

**Test:** `tests/known_issues/fit/creeping_optimum_is_missed.py`, which is expected to fail.
