# The cost of a vector in a read loop

A saturated read loop took 4.5 µs per vector, against [a limit of 1.6](where-the-time-goes.md).

## Method

A throwaway driver built the shards and routes of `dense.yaml` with 50,000 customers, and passed batches of 32 requests to the real `ReadPlanner` and `ReadExecutor`, without sockets.
One JVM ran each variant. They took turns on one CPU of a busy machine, for 60 to 100 rounds of 16,384 vectors. A figure is the median ratio of a round's CPU time to the old code's in the same turn.
Two JVMs with the same code differed by up to 4%. All variants gave replies with the same checksum.

## What a vector costs

| Old code | µs per vector |
|---|---|
| As it is | 4.4 |
| With one deployment, so that its metadata is cached and its branches are predicted | 3.0 |
| With a thousandth of the keys, so that the rows are cached | 3.2 |
| With both | 2.2 |

So half is instructions, and a quarter each is misses on rows and on metadata. The machine has no performance counters, so I sampled instruction addresses with `perf` and disassembled the compiled code.

- A vector touched about 70 lines of metadata and 29 of slots and rows. A table's description cost 28 ns even in a tight loop, nearly as much as a row's 40 ns, so the last-level cache hardly helps on this host.
- Each access to an array in a field takes 7 instructions: the load, ZGC's barrier, and the null and range checks. No part of the profile was over 6% without its misses.
- `ViewProjector.findAggregateSelection` was never inlined, because the class of its result is not loaded on a node without aggregates. It was called twice per row.

## Changes

Each line includes those above it. The first three were measured with requests of random deployments, and the others with runs of 8 from one client's deployments.

| Change | Time |
|---|---|
| Plan per key and per view instead of per pair, and filter pending keys once per key | 0.96 |
| Copy runs of columns at once, compute linear forms without branches on their width, and inline the test for aggregates | 0.94 |
| Read a record's header once, and probe by address | 0.94; 0.92 with the other requests |
| Keep a view's projector in its route, and prefetch the routes of a batch | 0.92, 0.89, 0.87 in three JVMs |
| Compile without branch profiles, instead of without traps | 0.84, 0.83, 0.83 |

**The compiler options gained most for the least code.** Stores had no uncommon traps at all, so that a branch which first runs in a rollout or fault discards no code. That also gave every null and range check
an exception path, and disabled intrinsics. C2 prunes a branch only if its profile says that it never ran, so without branch profiles it keeps all branches and still uses traps for the checks.
Ordinary options gave 0.81. Traps on a call site's new receiver class are back. In 16 s of one store with a mass rollout, they hit 10 methods of the JDK and Netty, and none of Genlock.

## Tried and not kept

| Option | Time, against the variant that it changed |
|---|---|
| `Unsafe` without range checks in `LittleEndian` | 0.98 |
| No loop unrolling or range check elimination; also no strip mining | 0.98; 1.03 |
| `InlineSmallCode=8000` | 1.00 |
| Copy 32 rows before projecting any, against stalls of store forwarding | 1.04 |
| `MemorySegment.copy` of at least 64 bytes instead of the word loop | 0.99 |
| A separate pass that only loads the tables' descriptions | 0.96 and 1.01 |
| Batches of 16 or 8 requests | 0.92 to 1.03; 1.05 |
| G1 with huge pages; the parallel collector with them | 0.94; 0.92. Their pauses are [too long](read-capacity.md#tried-and-not-kept). |

I had expected the first three changes to save a third. They removed instructions that ran in the shadow of cache misses.

## A later profile

A C program replayed 800,000 recorded requests of `dense.yaml`, 32 at a time, to real stores with 60,000 customers and six shards per keyspace. The stores took turns on one CPU of a busy Intel Xeon VM, and their replies had the same checksum.
A read loop took 2.7 to 4.5 µs per vector, depending on the machine's other load.

| Part | Share |
|---|---|
| Copy and project the rows | 36% |
| Find them | 22% |
| Routes, projectors, table descriptions and pending keys | 24% |
| The kernel | 14% |

The samples of the first part fell on 900 instructions, none with more than 1.2% of the loop's time. Table descriptions are at most 7%, which bounds the gain of one directory per node.
One index per keyspace could halve only the misses on slots, a part of the 22%. Neither was built, because together they would not reach 2.8 µs from 3.8.

| Option | Time |
|---|---|
| Compact object headers, and huge pages for compiled code | 0.98, 0.99 |
| AVX2 only, without vectorization, unrolling, peeling and unswitching | 1.05 |

The tables already use huge pages. ZGC's heap is shared memory, which gets none under the kernel's default settings.
