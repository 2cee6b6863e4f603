# The unsent parts of a repeated correction undid later writes

**Found by** the developers, when they undid the cause of [split-correction-loses-to-replay](split-correction-loses-to-replay.md).

**Symptom.** A part that only the repeat of a split Python correction sent replaced rows that were written after the first attempt.

**Cause.** Each part was judged a first attempt or a repeat by its own key.

**Fix.** All parts have [one epoch](../repeated-corrections.md), which Python obtains before it writes any.

**Test.** `test_part_that_only_the_repeat_sends_keeps_later_writes`, which was expected to fail. `test_first_attempt_of_a_split_correction_beats_a_concurrent_replay` then failed:
it wrote its bad row for the first time after the correction had begun, which is a later write and no replay. It now also writes that row beforehand.

**Cost.** A split correction sends its rows three times instead of twice. gRPC has the field `finish_correction`.
