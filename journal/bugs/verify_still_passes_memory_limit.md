# verify_still_passes_memory_limit

Fixed. Found by a model testing the fixes. With a disk limit of 240 MB, `verify` is not refused, and takes a node to 313 MB of 300.

- **Cause.** The estimate of [the fix](disk_limit_takes_node_past_memory_limit.md) is too low, and an array that could neither fit nor spill stayed in memory.
- **Fix.** Such an array now ends the verification, with the same 429 (`base/optional_work.h`). The estimate only spares the hopeless ones a start. The script then peaked at 245 MB, against 316.
- **Not chosen.** A higher estimate would go stale with the next change of the search, and cannot know what else takes the disk meanwhile. An error on one worker would end the attempt, and blame that node. So the workers vote before each call of the team.
- **Wrong guesses.** On three nodes of 150 MB the peak stayed at 168. It came from the replay before the verification: see `memory_outside_the_budgets`. One run then had 158, so a verification now leaves some of the disk to other work, and trims begin sooner. Those two were not measured apart.
- **Cost.** One small sum for each call of the team, in verifications only.
- **Tests.** `test_a_verification_spills_or_is_refused`, and `Spill.OnlyOptionalWorkIsGivenUpForWantOfRoom`. The earlier test of the refusal now checks the peak too.
