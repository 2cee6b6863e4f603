# Console

The console must stay usable with 600 views and 1,200 deployments, and must not give a browser more access than its token has.

**Data.** The options were routes with filtering and paging on the server, or the existing `/v1/status` with both in the browser. At that size the
status is 1.03 MB and took 60, 82 and 71 ms on a loaded machine, so the second was chosen and the first was not built. With 25 rows a page, eight pages took
0.5 to 1.4 s from navigation to data in headless Chromium (one load each). Each refresh makes the registry ask every primary for its counts, so a hidden tab does not refresh.

**Latency.** Store nodes have counters but no read timers, and the browser cannot reach their metrics ports. The gateway therefore samples its own request
timers and keeps 15 minutes, and the plots say whose latency they show. The first plots had a linear axis: one 160 ms interval after start-up
pressed all the others onto the baseline. The axis is now logarithmic. With few requests in an interval, p99 sits near the bound of its bucket.

**Text.** Escaping in templates depends on every call site. Instead, all nodes come from one function that appends strings as text, and the policy
`trusted-types 'none'` makes the browser throw on any assignment of HTML.

The screenshots also showed that 32-digit manifest ids made the timeline hard to read, and that a view's 25 idle deployments pushed its problems off the screen.
Ids are now abbreviated there, and those deployments are sorted by process count, 10 to a page.

Selenium, a test dependency, at first changed the Guava version of the distribution, because Maven picks the nearest one in any scope. Its Guava is excluded.
