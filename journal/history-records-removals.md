# The history records the removals of expired rows

A store serves an expired row as `STALE` until a scan removes it, up to an hour later, and as `NOT_FOUND` afterwards. A request view can turn only the second into a value.
Training has to know which one a read got (`bugs/expired-input-trains-as-default.md`). Nothing was measured; the options differ in what they can answer.

| Option | Why not, or why |
|---|---|
| Reads hide expired rows | A longer retention would bring them back, and it adds work to every read. |
| Every expired row is `INCOMPLETE` | Right, but the default of a session that ended long ago could never be trained on. |
| `INCOMPLETE` until the scan must have ended | Wrong whenever scans stall, as during a reshard, and after a change of the retention. Kept for files and for the segments of 0.4.0, which have nothing better. |
| Record the removals | Exact, also for corrections, which expire by their order time, and across changes of the retention. Chosen. |

The log does not tell an expiry from an erasure, and an erasure's removal holds the erased key. Filtering by time fails: with a short retention, a slow erasure looks like the expiry of a later row.
So the filter takes the key out of every removal of an erased key, and keeps its time. After such a removal, a row that had expired by then is `INCOMPLETE` until its own removal.
Dropping the whole removal would have left a key that was erased, written again and expired `STALE` for ever.
