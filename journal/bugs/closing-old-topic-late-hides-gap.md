# The time between two topics counted as complete if the old input was closed last

**Found by** an independent test of the fixes for 0.4.1.

**Symptom.** A new topic began long after the old one had stopped. If `writer close` followed the new node's start, windows were `PRESENT` without the events in between.

**Cause.** The registry kept one start for all inputs, and dropped it only when the last one was closed. So the new topic inherited the start of the old.

**Fix.** Each writer's input has its own start. Closing one leaves the earliest start of the others, which must be within `max_idle` of the closed one's watermark. Pushes, and inputs that started before 0.4.1, keep the common start.

**Test.** `EventSourceTest.topicThatStartsBeforeTheOldOneIsClosedMustContinueIt` and `closingALaterTopicKeepsTheStartOfTheFirst`.

**Cost.** One stored time for each input of an event source.
