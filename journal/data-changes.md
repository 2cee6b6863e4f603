# Replace loads and rollbacks in the registry

The old replace wrote into the served table, scanned the cluster, and deleted absent keys with tombstones. Four reproductions gave wrong answers: fed
generations kept deleted keys, a tombstone dated `--as-of` hid a key from later snapshots, two loads deleted each other's rows, and a good snapshot lost
to the bad one before it. All four come from deciding a snapshot row by row. A data version decides it once.

## Who finishes a change

| Option | Verdict |
|---|---|
| The loader drives every step | Not built. A loader that dies while the shards switch leaves them on two versions. |
| One request that the leader answers at the end | Not built. It outlasts the 30 s request timeout, and is lost with the leader. |
| The leader drives from replicated state; the caller polls | Chosen. The registry keeps the last 16 results of a source for slow callers. |

The poll is also the loader's sign of life. That time is not replicated: a new leader starts the 30 s again, which only delays the release of memory.
A newer change cancels an unsealed one instead of being refused, so a stuck loader cannot block a repair. The number of a version is taken at the seal, so a
failed load leaves no hole; its fencing token is its table id, which is never reused.

## Continuity after a rollback

A load ends gaps and proves progress, and a rollback must take both back while keeping what the stream proved meanwhile.

| Option | Verdict |
|---|---|
| Restore only the snapshot time | Wrong. Daily loads under a `max_lag` of 26 h join into one interval, so a rollback by two days would show no lag. |
| Cut the intervals at the last stream progress | Wrong when loads bridged an outage of the stream: the gap would stay hidden. |
| A whole progress record per archived version, updated by every checkpoint | Exact, but multiplies each checkpoint by up to 200 archives. |
| Save the load's proofs when a version is replaced, and keep a second list of intervals without replace loads | Chosen. A rollback unites the two. |

Ended gaps are therefore filtered, no longer deleted. A snapshot that is older than the served one undoes loads too, and cuts the proofs at its own date. The
first version of that cut forgot the delay between data time and cluster time, so a source with historical event times could never have become current again.
While the shards switch, the recorded progress describes neither version, and the gates answer `UNAVAILABLE`.

The default target of a rollback is the version that the served load replaced. "The newest archive" would make a second rollback restore the bad version, and
"the next lower number" would do so after one more load.

## Superseded rows

The first reply carried one count per message. The client joins the rows of different calls in a message, and at a gateway those belong to different users,
so the reply is a bitmap, which is empty as a rule. `writeAsync` keeps its `CompletableFuture<Void>`, and Python's result is a subclass of `int`, so that
programs still compile and run.

## Backups

A backup exports the catalog first, so that writer positions never claim a missing row, and a source can switch versions before its rows are scanned.
Failing the backup then would fail nearly every long backup of a cluster with hourly loads. Instead the backup records the version that it scanned, scans a
source again if a switch overlapped, and the restore installs that version. If it undoes a load that the catalog had counted, the source gets a gap.

## Faults under load

One run on four shared CPUs, with 3 registry nodes, 4 stores and snapshots of 540,000 rows, while two clients read 150 keys in a loop and one wrote new keys.
It made 13 replace loads and 7 rollbacks. In 18 of them it killed the command, the registry leader, a store, the gateway or all nodes in a chosen state, or
started a reshard. None of 5,956 reads had a value of a third version or went back to the old one, and all 87,740 acknowledged rows were served afterwards. Reads
failed only while the gateway was down. The commands outlasted restarts of the whole cluster, in up to 39 s.
