# A replace load over HTTP loses a moved event whose retraction comes in a later call (open)

**Found by** an independent test of the fixes for moved events. Release 0.4.0 has it too.

**Symptom.** The first call had the event under its new customer, and the second the retraction under the old one. The load was sealed, and the zone counted nothing.

**Cause.** That of [collision-remedy-drops-other-event](collision-remedy-drops-other-event.md): a later grouping's retraction has no first key. [The client's check](moved-event-before-retraction-is-lost.md) sees only one call.

**Open.** No fix was tried. The retraction would have to carry its first key to the primary, which could then leave another key's event alone. That would end both bugs, for the clients that send it.

**Test.** The expected failure of that other bug shows the cause. None runs a load.
