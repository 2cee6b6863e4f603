# A view was reported READY while the stores refused its reads

**Found by.** Simulator seed 33, once simulated stores warmed up at their first start.

**Symptom.** `GetView` answered `READY`, and reads of that generation without a manifest failed with `NOT_FOUND` for over 3 s.

**Cause.** The registry was cut off from most stores, which continued under their delegates at the previous epoch. The reply to a change waits for the confirmation of its epoch, but a query did not.

**Fix.** `GetView` waits for that confirmation before it reports `READY`. `status` does not, because it must answer in an outage.

**Test.** `ViewQueryTest`.
