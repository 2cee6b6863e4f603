# A slow link dated a client's rows in the past

**Found by** an independent tester of the clients.

**How it showed.** With replies delayed by 600 ms, a later write lost to an earlier one of another client, although all clocks were correct.

**Cause.** A pong's time was taken to be that of its arrival, so the correct wall clock looked 600 ms fast and was discarded.

**Fix.** `ClientClock` keeps an interval, from the reply's time to that plus the round trip, and intersects it with the earlier ones. The wall clock is used if it is within 250 ms of the interval.

**Test.** `CreatedTimeTest`.

**Cost.** On a slow link, a wall clock that is fast by up to the round trip more is accepted.
