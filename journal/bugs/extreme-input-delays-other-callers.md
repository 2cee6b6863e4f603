# Requests at the size limits delay other callers (open)

**Found by** `tools/extremes --max-latency 1`, on three cores of a busy machine.

**How it showed.** Under 0.2% of a bystander's calls took over 1 s, and one took 5 s. [The runs](../extreme-input.md#at-cluster-version-3) found three causes, which are fixed.

**Why it is open.** The registry applies a command in one task of its loop, whose work grows with the request: an apply of 32 views of 500 features allocates 8.2 MB there, and one of 2 views 0.5 MB. Splitting it needs a state machine that applies in steps, which was not built. Whether this explains the measured delays is unknown.
Seed 17, the worst of those runs, later passed for 200 s on four cores that also ran other tests: the slowest of 6,456 calls took 0.76 s.
That is one shorter run, and no fix. The build runs the tool without `--max-latency`, because its result would depend on the machine's load.
With `--max-latency 1`, the build's own run failed on four cores that other work kept 90% busy: one of 764 calls took 1.44 s.

**Test.** `CommandCostTest.workOfOneTaskDoesNotGrowWithTheViewsOfAnApply`, expected to fail.
