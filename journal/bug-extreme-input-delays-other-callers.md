# Requests at the size limits delay other callers (open)

**Found by** `tools/extremes --max-latency 1`, on three cores of a busy machine.

**How it showed.** Under 0.2% of a bystander's calls took over 1 s, and one took 5 s. [The runs](extreme-input.md#at-cluster-version-3) found three causes, which are fixed.

**Why it is open.** No further cause is known, so no test can count its work. Seed 17, the worst of those runs, later passed for 200 s on four cores that also ran other tests: the slowest of 6,456 calls took 0.76 s.
That is one shorter run, and no fix. The build runs the tool without `--max-latency`, because its result would depend on the machine's load.
