# Files do not tell how their rows were written (open)

**Found by** an independent test of training sets. This also covers `known-training-keeps-replaced-keys`.

**Symptom.** Training from files ranks tied pushes, and rows without a created time, otherwise than serving. Snapshots that are given as `--source` keep the keys that a replace load deleted.

**Why no exact fix exists.** The same file gives different served values depending on how it was written. Of two tied rows, one load serves the later, and two pushes the one with the greater bytes. A load gives a row without a created time its own start. A merge load keeps an absent key, and a replace load deletes it.
The file records none of that, so any rule is wrong for one of these. `--history` has what was served. The build now warns if a tie of differing rows decided any label, which includes rows of one event time without a created time.
Making both kinds of write decide a tie alike would change served values: a load would keep the greater bytes instead of its last row, and pushes cannot keep the later, because they must commute.
Two files that are given as `--source` may just as well be two merge loads, so nothing in them could justify even a warning about deleted keys.

**Test.** `TrainingSetBuilderTest.tieThatServingMayDecideOtherwiseIsReported`. `tieOfTwoPushesIsDecidedAsInServing` and `keyThatALaterSnapshotLacksIsAbsentAlsoIfBothAreGivenAsRows` are expected to fail. The former contradicts `laterRowWinsATie` on files of the same form, which is the proof above.
