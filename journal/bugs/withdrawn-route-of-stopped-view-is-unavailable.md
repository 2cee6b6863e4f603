# A revoked manifest was reported as unavailable once its generation was stopped

**Found by** the simulator, in 3 of about 2,200 seeds with a lasting cut. The cut played no part: those seeds are the first that require random reads to succeed.

**How it showed.** A reader's manifest was revoked, and one of its generations was stopped or retired. Its later reads timed out as `UNAVAILABLE`, so a caller that switches models on `MANIFEST_NOT_ADMITTED` did not switch.

**Cause.** A client tries its last route until a node refuses it. A node keeps a withdrawn route until some later change of routes, and checked its lease only after it had found the rows. Without the view it answered earlier, with the retryable error of an unfinished backfill.

**Fix.** A node answers `ROUTE_UNKNOWN` if it lacks a view or transform of a withdrawn route.

**Test.** `WithdrawnRouteTest`. The three seeds then passed.

**Cost.** None.
