# The console shows 0 rows for counts that are unknown

**Found by** an independent test of the console.

**How it showed.** With two of three stores stopped, every source had "0" rows.

**Cause.** The status has 0 for the tables of a keyspace whose primaries did not all answer.

**Fix.** While the status warns of that, the console shows a dash for such counts.

**Test.** `ConsoleEndToEndTest.countsOfShardsWithoutAPrimaryAreNotShownAsZero`.

**Cost.** None.
