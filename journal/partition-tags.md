# The primary refuses a record of a second partition

## The problem

Under `tie_order: offset`, two records of one key and millisecond are ordered by their offsets, which mean nothing across partitions. The ingest node looked for such keys
in a table of 65,536 recent ones. It missed a key that returned after many others, after a restart, or at another node, and the older record could then be served.

## Options

| Option | Result |
|---|---|
| Carry the timestamp too, and compare offsets within a partition and timestamps across | Not an order: offsets 1 and 2 of one partition at times 9 and 0, and a record of another at time 5, form a cycle. It also costs 8 bytes per row. |
| Save the row, and report the tie | The wrong row is served, and after a crash its replay equals the stored row and reports nothing. |
| Refuse only a tie | Exact for the served table, but the operator learns of the partitioning later, after more rows have gone into archives. |
| **Refuse any tagged row whose key holds another tag** | Chosen |

The stored row stays, so every replay and every other node is refused too. That replaced the table and the checkpoint's record of the violation.
The write fails after its other rows are saved, so no checkpoint passes it and the wire format is unchanged. Writes no longer commute for such a key, but
none of them is acknowledged, and rows of `tie_order: timestamp` have no tag and supersede both.

## Cost

The tag shares the offset field: 4 bits of width and the tag's own bits, so 4 bits for one partition and about 10 for 64. Offsets are limited to 2^44.
A tagged row costs the primary a second lookup of a prefetched record. That was not timed.

## Records that a load hides

Two records that are both dated before a replace load's as-of time go to an archive without meeting a stored row, so their writes succeed. They first meet in the merge of a data rollback,
which then fails if they are tied. The test that expected the second write to fail was replaced by one that expects this. The stop for record keys that are not entity keys stays, because it covers the usual cause of that.
