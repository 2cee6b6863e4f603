# Roofline of a read and a write

The unit costs come from [initial-design.md](initial-design.md), [row-tables.md](row-tables.md) and the profiles in
[read-path.md](read-path.md), all on 32-vCPU AMD EPYC virtual machines. The totals are estimates from them.

| Unit | Cost |
|---|---|
| A DRAM miss | 430 ns alone, 60 ns with 8 in flight |
| Receiving a request and sending its reply, with nothing to share the system calls | about 6 µs on the server |
| The same when pipelined | 0.2 µs |
| Replacing one row in a table | 220 to 520 ns |

## A read

A vector of the reference workload has 4 keys and 8 rows. Its request has about 100 bytes and its reply about 700. With the three
small keyspaces cached on every node it needs one message.

| Server work | Count | µs |
|---|---|---|
| Misses: one slot line and two record lines per row | 24 | 1.4 |
| Copying the reply: table, frame, socket buffer, kernel | 3 x 700 bytes | 0.2 |
| Hashing, route lookup, lease check | | 0.2 |
| System calls and TCP, if `n` requests share them | 3 / `n` | 6 / `n` |

That is **2.4 µs** for busy clients (`n` = 10) and **7.8 µs** for quiet ones (`n` = 1). A ranking call of 100 candidates has at most
206 rows, so **0.4 µs** per vector. No read touches a disk.

## A write

| Server work for one source row with two generations | Count | µs |
|---|---|---|
| Validating, comparing with the stored row, two transforms | | 1.0 |
| Source rows replaced | 3 | 1.0 |
| View rows replaced: 3 replicas for 30% of rows, 6 readers for the others | 10.2 | 3.4 |
| Bytes to disk (3 x 300) and to peers (about 1,000) | 1.9 kB | 1.0 |

That is **6.4 µs**, or 3.2 cores at 500,000 rows/s; with one generation it is about 4.2 µs. A commit takes one round trip and one
`fdatasync`, which the three voters run in parallel. Rounds have a fixed cost as well. Each of 6 primaries sends 5 appends, gets 5
acknowledgements and sends 5 commit announcements every 3 ms: 30,000 messages/s, and up to 6,000 syncs/s in the cluster.
