# Latency under faults, restarts and overload

Unless stated, a run had 24 vCPUs of a machine whose other 8 were busy: the servers on 12, the load on 12, the dense workload with 300,000
customers, 480,000 vectors/s and 100,000 rows/s. That rate is 60% of an assumed capacity of 800,000. **Each figure is one run, and other
changes to the read and write paths landed between the runs**, so no gain below is isolated unless it says so.

## Injecting a cut-off

A proxy would add two socket hops to every read. The benchmark instead repeats itself in the namespaces of `genlock verify`, with one veth
hop from a client to a store. A routing rule cannot drop packets for the router's own address, which is the clients', so a full cut-off puts
one rule into the node's namespace. The node that fails is a writer's home: with a fixed node, two writers and six nodes, most runs would
miss the worst case.

## One node fails

| Run | Fault | Worst-window p99 | Lowest success | Longest write |
|---|---|---|---|---|
| 1: 10 s windows, mass promotion | kill, pause, cut-off, isolation | 602 ms to infinite | 98.2% | 1.51 to 1.73 s |
| | Registry leader | 791 ms | 100% | 0.29 s |
| 2: 1 s windows, mass promotion, profiled | kill, pause | 284, 149 ms; 25 to 32 ms before any fault | 99.96%, 99.80% | 2.07, 5.25 s |
| 3: 5 s windows, no mass promotion | None, the first run of its cluster | 15.7 ms | 100% | |
| | kill | **21.5 ms** | 100% | 1.33 s |
| | pause | 4.8 ms | 100% | 1.26 s |
| | cut-off | 4.3 ms | 100% | 1.25 s |
| | isolation | 5.3 ms | 100% | 1.23 s |
| | Registry leader | 5.8 ms | 100% | 0.14 s |

In run 1 the load generator fell over a second behind (`NOT_SENT`). Its 32 clients were spread over 10 loops, so some loops had four and
probably no headroom. In run 2 the guess was again the client, but its profile was flat across the faults, and the stores used only 7 to 9 of
their CPUs. The cause was not found; time taken by the host was not recorded. In run 3 the host took about 0.06 CPUs.

A node that stayed down was rebuilt on the others 40.9 s after its kill (`small.yaml`, 4 stores), 30 s of which is the replacement delay.

### Changes

**A writer leaves a home that is behind.** An isolated home answers pings for its whole 3 s lease, and stalled its writers for 3.1 to 3.5 s.
Failing pings at the end of the reader lease would make every client resubscribe in any short lapse, and pings are 0.5 s apart. Instead, a
client whose write has waited 0.5 s asks another node for its epoch every 100 ms, and moves there if the home does not reach it in 100 ms.
Healthy clients send nothing more. With only this change, isolating a writer's home stalled writes for 1.15 s (`small.yaml`) and 1.73 s (run 1).

**The end of the fence is polled every 5 ms** instead of every 50 ms. Commit 3da4634 also counted the fence from the arrival of the last lease
request instead of from its grant, which is up to one barrier interval of 100 ms later. The simulator passed, but `FailureDetectionTest` requires
the whole fence time after the grant and saw 1,220 ms, so that part was reverted. **Run 3 and the restart runs had it**, so their longest writes
may be up to 100 ms shorter than those of the present code.

**A new process joins only after it has compiled its transforms.** The write of 5.25 s in run 2 was scheduled just after the killed node
had been restarted. A node is handed its primaries 1 s after it joins, and cannot write before it has compiled 600 views. That this was the
cause is an inference; the same sequence in run 3 had no write above 1.26 s. The first version checked for the end of the compilation at
the first peer message. In a new cluster that message comes while the first definitions are being compiled, and a node was excluded for 2 s.

### Rows in flight: not fixed

This was fixed later; see [witnessed-commit.md](witnessed-commit.md).

When a primary fails, the rows of its uncommitted entry stay unreadable until it is fenced, about 1.2 s. The other readers cannot return the
old row, because the primary may have committed and served the new one. They cannot return the new row, because the primary may still serve
the old one under its lease.

| Option | Why it was not built |
|---|---|
| The primary also waits for its own pending rows | Every read of a hot key would wait for a disk, and for 1.2 s whenever any reader fails. |
| The primary serves old rows only under a 250 ms lease from another member; the others return the new row once all of them hold it on disk | It would cut the wait to about 0.3 s. But it adds a third lease, and exposes rows that the primary's disk may lack, which cold recovery with one bad disk could lose. |
| A reader lease of 0.75 s | It brings the wait under a timeout of 1 s, but a rolling upgrade would mix lease and fence times, and a stall of 0.5 s would refuse reads. |

On the reference workload this costs little: no read failed in run 3, and up to 0.2% of one second's reads in run 2. It does break the
limits when few keys take many writes. With `small.yaml` at 10,000 rows/s, three faults left 99.85, 99.95 and 99.85% of 6 s of reads
successful; a fourth, whose figure was not kept, also failed reads. With one zone key that every vector reads and that is written continuously, p99 over 10 s was 986 and 192 ms in two of seven pauses.

## JIT warm-up

A store node sends 20,000 batches of reads through a loopback connection to a throwaway service on generated tables, and applies generated
entries, for at most 3 s and beside the loading of its disk. Warming on the node's own rows was rejected, because an empty node has none until
it joins. The counters come from a second registry of the same class, so that the compiled call sites stay valid.

It ended after 2.8 s and 54,699 reads on 8 busy CPUs, and reached 19,651 reads in its 3 s on one busy CPU. Seven JVMs starting together on 6 busy
CPUs reached only 1,702 to 11,291.

Two restarts each under 40,000 vectors/s (`small.yaml`, 8 shared CPUs), with the worst p99 of the 1 s windows around the rejoin:

| | Rejoined after | p99 |
|---|---|---|
| With the warm-up | 9.0, 7.9 s | 27.4, 5.1 ms |
| Without | 5.9, 5.8 s | 11.8, 10.2 ms |

**That shows its cost, 2 to 3 s, but no gain**: the noise is as large, and hedging already hides one slow node. It is kept for the nodes
that hedging cannot cover, as when all restart together, which was not measured.

`restart.yaml` (3 nodes of 50M rows, 250,000 vectors/s, warm page cache): the node was a reader of all its shards 26.0 s after it was started. From
the kill on, no 2 s window had p99 above 2.5 ms, against 1.8 ms before. No read failed, and the longest write took 1.18 s. The run ended 3 s later.

## Overload

Queues build up in the sockets, where a node cannot see their age, and a refusal would cost it most of a read's system calls. So the client
sheds (`ReadAdmission`), and nodes keep their existing bounds: one socket read per pass, and no reading while replies are unsent.

| Option | Verdict |
|---|---|
| Refuse at once when round trips are slow | Not built: one pause would fail reads that have time left. |
| Serve the newest waiting read first | Not built: it starves the old reads of a caller with a fixed number outstanding. |
| A limit in flight by Little's law, with a queue that sheds early once the overload has lasted | Built |

The first version raised its threshold only after it had cut the limit to the minimum. In virtual time, a constant delay of 200 ms then still
failed 92 of 2,000 reads after 6 s. It now undoes five cuts that changed nothing.

One store and one registry node on one CPU, `small.yaml`, 6 s of overload from 7 shared CPUs. The capacity was not searched; 120,000 vectors/s
passed and 180,000 failed.

| Offered | Answered | p50, p99 of the answers | Store memory before, at the peak | Recovery |
|---|---|---|---|---|
| 450,000 | 450,000 | 10, 92 ms | 4,262, 4,270 MiB | 0 s |
| 600,000 | 401,000 | 124, 529 ms | 4,270, 4,274 MiB | 0.25 s |
| 900,000 to 1,500,000, more than the generator could send | 339,000 to 643,000 | 333 to 1,034, 1,264 to 1,497 ms | at most 8 MiB more | 1.5 s, or none: the base rate failed without overload too |

The last row counted answers that came after the timeout, because the generator was late. Goodput now excludes them.

Three stores on one CPU that builds also used answered 48,801 of 400,000 vectors/s, and did not meet the limits at 80,000 afterwards; their capacity
is unknown. Three stores on 4 quiet CPUs held 398,748 vectors/s and failed at 482,485, but that run was ended before its overload.
**Three times a measured capacity has therefore not been offered**, and no run was made without the shedding.
