# The steps of a restore can still lose the rows of a new source (open)

**Found by** an independent test of the fix for [new generations after a restore](repeated-applies-drop-rows-of-new-generation.md), of which it is a remainder.

**Symptom.** After the backup, its only source got a new generation. Then another source was created, and its retention was lengthened. After a restore and the repeated applies, the repeated push of older rows was superseded.

**Cause.** `RestoreManager.findInitialPauseMicros` pauses a new source only while the current generation of another has an open gap, and a new generation has none.

**Open.** No fix was tried. Counting paused generations too would let one that is never declared complete pause every later source.

**Test.** Only the find's script.
