# Batching reads, and stalls from the JIT

Dense reads were limited by the load generator, sparse reads passed at no rate, and the first window of almost every run failed.

The runs here had 24 of the 32 vCPUs while builds used the other 8, and the host took up to 1.2 CPUs. **Each variant ran once or twice, for 5 to
30 s.** *Two-thirds scale* means 4 stores on 8 CPUs, 16 CPUs for the clients, 200,000 customers and 66,667 rows/s. The figures of the final code are
in `docs/performance.md`.

## The generator

At 700,000 vectors/s on 12 client CPUs, 8% of the calls were never sent. I first blamed the garbage collector and 4 KiB pages: ZGC's heap gets no
huge pages on this kernel. Parallel GC with huge pages in the client and G1 in the servers changed nothing (13.1 against 13.4 µs per vector in the
client, 17.3 against 17.5 in the servers), and **G1 with a 5 ms goal paused for 3 to 21 ms three times a second**. ZGC stays.

The cause was the assignment of clients to loops. It was contiguous, so it used 8 of 10 loops, and one of them had all the clients of the quiet
deployments, whose plans miss the cache. Clients are now assigned from the costliest, in alternating directions, and all calls were sent. Both
systems share this generator. Three smaller changes to it were not measured alone: the acknowledged versions of 32 calls are loaded in one loop, a
batch decodes a shared row once, and the checker compares the numbers of such a row with the first vector's. The first version also skipped that
row's strings and statuses. The independent check found this weaker, and they are checked again.

## Fewer socket writes

A `send` on loopback costs about 15 µs here, with the receiver's softirq and wake-up. A client chose the least loaded node for each read, so each
pass wrote to all six. It now fills the buffer of a node that it has started on, and holds its frames while earlier ones are unanswered. With the
first rule below, `send` fell from 20% to 15% of the client's loops.

Two-thirds scale, 700,000 vectors/s, no rollouts, switched at run time on one cluster:

| Client sends when buffered frames reach | Longest delay | Server's pass spacing | p50, ms | p99, ms | Server CPU per vector, µs |
|---|---|---|---|---|---|
| Half of those in flight | 1 ms | 1 ms | 1.99, 1.84 | 7.6, 6.8 | 9.9, 9.7 |
| Half | 1 ms | 2 ms | 3.05 | 8.0 | 9.8 |
| As many | 2 ms | 1 ms | 2.37, 2.19 | 7.7, 6.2 | 9.9, 9.7 |
| As many | 2 ms | 2 ms | 3.38, 3.34 | 7.4, 7.2 | 9.3, 9.3 |
| Twice as many | 2 ms | 1 ms | 2.51, 2.59 | 7.2, 6.8 | 9.7, 9.7 |
| **Twice as many** | **2 ms** | **None** | **0.76** | **4.7** | 10.1 |

A client below 5,000 frames/s does not batch: on a slow network it has reads in flight but nothing to share a write with. The first version held
hedges too; no test showed it until the test network buffered as the real one does.

## Spacing the server's passes: reverted

The server CPUs were 90% busy at any rate from 500,000 vectors/s, because a loop that has time makes smaller batches. I expected that sleeping after
a pass, as a network card moderates interrupts, would free them for the commit path. `f21c454` has it, and a later commit reverts it. The CPU that it
freed was small (above), and it cost dense reads 1 to 2 ms. It did help sparse reads, with 400 clients at two-thirds scale:

| Vectors/s | p50 and p99 without spacing, ms | 1 ms | 2 ms |
|---|---|---|---|
| 130,000 | 0.35, 4.1 | 1.33, 4.2 | 2.16, 4.7 |
| 200,000 | 0.80, 9.2 | 1.66, 7.7 | 2.67, 8.8 |
| 260,000 | 1.22, 12.0 | 2.13, 10.6 | |

Later the stores used 10 of their 12 CPUs at only 350,000 vectors/s, and I suspected that the revert had cost the headroom for rollouts. It had not. At full
scale, 650,000 vectors/s and a definition change every 4 s, three runs of 8 s each on one cluster:

| Variant | p99, ms | Server CPU per vector, µs |
|---|---|---|
| As committed | 59, 15.9, 17.0 | 16.9, 15.8, 16.1 |
| Passes 1 ms apart | 17.1, 20.1, 38.7 | 15.3, 15.6, 15.8 |
| The client always waits 1 ms | 17.6, 20.2, 24.9 | 15.8, 15.6, 16.1 |

## Batches across connections

A store now plans the requests of all connections of a pass together, so that the misses of quiet clients overlap too. I expected the table lookups
to vanish from the profile. They stayed at 10% for `findTable` and 7% for `findSegment`: even in a tight loop a cache line costs 33 to 68 ns on this
machine, so the count of lines matters more than their overlap. **The gain of this change alone was not measured.**

A lookup touches 4 or 5 lines of table objects and about 4 of slots and rows. A dense array of table descriptors would remove most of the first
group, an estimated 1.6 of 6 µs per vector. It was not built: a descriptor must be read after the pending check, and the simulator cannot test that race.

## One shard per node

One shard per node instead of two halves the table objects and the messages of a write call. The later runs at two-thirds scale used it. `bd6badb` has
the change, and the next commit reverts it. Three alternating runs on `f582f4e`, on an otherwise idle 32-vCPU machine, with 300,000 customers and 20 s per rate:

| Vectors/s | Worst-window p99 with two shards per node, ms | With one | Write p99 with two, ms | With one |
|---|---|---|---|---|
| 700,000 | 13.7, 12.6, 8.6 | 8.2, 6.0, 6.2 | 68, 65, 48 | 51, 34, 40 |
| 900,000 | 7.4, 6.1, 6.7 | 4.9, 4.9, 4.9 | 36, 35, 53 | 30, 25, 28 |
| 1,100,000 | 9.7, 6.5, 6.1 | 11.3, 4.1, 4.3 | 51, 34, 34 | 53, 22, 29 |

The vCPUs waited 155, 42 and 17 s for the host with two shards, and 123, 5 and 8 s with one, which favours the latter. CPU per vector was equal. **One
shard per node is probably better on six nodes.** It is not the default yet, because six shards spread unevenly over a cluster that doubles, and the runs on
many machines and the fault checks all used two.

## Probes

A read that was 2 ms late made its node suspect and sent it a probe, which the protocol loop answers. 600 clients did that together whenever a node
lost its CPU. The late read's own reply now serves as the probe, and the delay is at least 3 ms. Sparse reads then passed (above), but other changes
came in between. A delay of 5 ms fails the tests that bound a read of a silent node at 5 ms, so it was not kept.

## Deoptimization

Logging every task over 3 ms, with windows of 1 s, showed two causes of failed windows.

All generator loops fell behind by up to 192 ms at the first window boundary. A branch that had never run discarded the compiled loop. The stores
did the same at their first mass promotion. `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` makes C2 compile all branches. With them, and a low
compiler priority that was not kept, the first 2 s had p99 of 14 ms against 193 ms in the first second, and the first mass promotion 16 ms against
58 ms. CPU per vector was the same, 11.8 µs. The options also disable the intrinsic for `Array.getLength`, which put a native call into
each row copy (3% of a store's samples) until the copy used two segments. Stores, gateways and the benchmark, for both systems, use these options.

The other cause remains. A mass rollout costs each registry node up to 75 ms and each store about 30 ms, at once, on CPUs that are already busy.

Pinning each store or read loop to its own CPUs changed nothing (p99 7.2 to 9.3 ms against 7.5 and 7.6), but I did not confirm that the pinning took effect. Nice -10 for the
read loops gave window p99 of 62 and 72 ms against 108 and 39 ms, while builds shared the clients' CPUs; it was not kept.

## Result

Dense capacity is 1.5 to 1.8 times Valkey's, against a target of 3. The stores use about 10 of their 12 CPUs from 350,000 vectors/s upward, so a backfill or a
mass rollout finds no idle CPU, and its window fails first.

Sparse reads remain a miss after the probes, the batches across connections and the pass spacing. The search on the shared host failed at 37,000 and
55,000 vectors/s in windows with a customer backfill, at p99 of 12.9 and 10.4 ms with p99.9 near 37 ms. The host took about 500 s of CPU time in that quarter of
an hour. A guess, not checked: the first touch of a new table page stalls a vCPU in the host. The search was stopped before Valkey's turn, and at fixed rates
neither system passed. It should be repeated on a steady host.

Ranking is limited by the load process at 3 to 4 µs per candidate. Before the checker was made strict again it took 2.0 to 2.7 µs, and the servers answered
6,900,000 candidates/s at two-thirds scale, far outside the latency limit.

## Later: fewer cache lines per lookup

[Sharing CPUs](cpu-sharing.md) explains most of the failed windows above, and corrects two conclusions: pinning and nice -10 do help. One shard per node is now the default
on six nodes. These changes to the work per vector came with it. The shares are of one profile each, at two-thirds scale and 1,100,000 vectors/s.

| Change | Before | After |
|---|---|---|
| One array per shard describes its tables, index directories are off the heap, and the copy uses the record that the prefetch found | Read loops: 4.6 µs per vector, 12% of it in `findTable` and `findSegment` | 4.1 µs, with a larger share in system calls |
| The number decoder has a loop per type and writes nulls afterwards, and the checker builds no expected string | Load process: 9.6 µs | 9.4 µs, within the noise |
| A client's table of attempts shrinks after a burst, also while it is never empty | Its scan took 4.0% of the client | 0.8% |
| A node that reads all keys is chosen without a set cover | 2.8% | 1.0% |
| The checker compares a ranking call's shared rows with saved values | 3.6 µs per candidate, on another day | 2.2 µs, with the decoder's change |

I had left the array unbuilt because its entry must be read after the pending check. Both now happen in one loop inside the reader's epoch, and
`LookupBatchTest` races a reader against growing indexes.

The client's profile is flat after this: checking 28%, decoding 12%, starting a read 10%, system calls 9%, taking the rows out of the reply 7%.
