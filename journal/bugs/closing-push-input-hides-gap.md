# Closing an input hid the pause before its successor

**Found by** an independent test of clients and connectors, in three forms. Release 0.4.0 has them too.

| Form | Windows across the pause were `PRESENT` after |
|---|---|
| `closing-push-input-hides-gap` | Pushes stopped, `push` was closed, and a session began later. A repair beside a closed session had the same effect. |
| `closing-interim-input-hides-gap` | An input stopped, and two later ones began. The second was closed before the first. |
| `pushes-after-stopped-input-hide-gap` | A session stopped, pushes began later, and the session was closed, under `max_lag: never`. |

**Cause.** `StreamStart` gave an input the start of another. All closed inputs shared one period, and pushes had no start of their own. Pushes also become an input when the last one is closed, and so counted as remaining.

**Fix.** Each closed input leaves its own period, and the start of the present inputs moves back only through periods that reach it. Pushes have their own start. The remaining inputs are those from before the close.

Pushes beside a session count only by their latest run without a pause of over `max_idle`, and only when the last session is closed. Counting all of them would have let daily repairs bridge the time between two topics.

**Test.** `EventSourceTest.successorHidesNoPauseInAnyOrderOfCloses`, of whose twelve sequences nine failed before the fix. `successorWithoutAPauseLeavesNoGap` checks the other direction.

**Cost.** Up to 64 periods for each event source. The older ones are forgotten, which can only add a gap.
