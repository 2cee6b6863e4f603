# Removing keys from row tables

## Problem

Expiry and erasure remove keys while read loops probe the index without a lock. Memory must stay flat under ever-new keys.

## Options

| Option | Verdict |
|---|---|
| Backward-shift deletion | Not built. A reader that has passed a slot misses the key that is then shifted into it, unless every miss validates a sequence lock. |
| Markers, cleared only when a segment is full | Built first. With 5M live keys and 15M replacements, a miss went from 111 to 171 ns, because markers raised every segment to the load limit of 13/16. |
| Markers, and a rebuild once they fill 1/16 of a segment | Chosen. Misses stayed at 107 to 128 ns (118 before the churn). An insert with a removal costs 730 to 820 ns instead of 660 to 690. |

Memory stayed at 101.6 bytes per row of 8 + 76 bytes in both variants. All figures are CPU time of one thread on a shared VM at load average 10 to 20.

## Shrinking

Two sibling segments merge when each is at most 1/8 full. A sweep removes keys in scan order, so the remaining ones can crowd one end of the
range, and repeated merges with empty siblings would pack them into one run of a thousand slots. A merge is therefore abandoned when a key needs 32 probes, and
tried again when the segment's keys have halved.

Records shrink through the existing compaction, once half of the heap is unused. A lower threshold would copy the table after each sweep of a retention.

## Replacing a published table

A lookup reads a table's seed and root from the directory, and a switch of data versions changes both. A sequence number in the entry detects the race, and
the lookup then counts as unpublished. Comparing the seed twice would save the field, but fails when a table is published again. Putting the seed
into the root's spare bits would leave it only 23.

The sequence number went again when the directory became a hash table. As an array by table id it grew with the cluster's history, in every shard, and
took 34 of a small store's 128 MiB under extreme input. A replacement now builds a new array, so an entry never changes its table. The times below are of the earlier form.

Batched lookups, old and new code alternately, in ns:

| Table | Old | New |
|---|---|---|
| 20,000 rows, hit | 51, 70, 66 | 80, 62, 47 |
| 20,000 rows, miss | 43, 40, 48 | 45, 43, 33 |
| 5M rows, hit | 222, 220, 217 | 154, 218, 227 |
| 5M rows, miss | 125, 110, 116 | 132, 122, 115 |

The noise exceeds any difference.
