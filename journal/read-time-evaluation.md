# Computing features on read

## Problem

A view generation no longer has rows of its own, so a read loop computes each reply from the source row. The closures of
[transform-evaluation.md](transform-evaluation.md) took about 40 ns per feature and threw exceptions for nulls. At 80 features that is 3 µs per vector, on top of 4.

Unless stated, the figures are CPU ns per lookup from `ProjectionBenchmark`: the reference workload at a quarter of its keys, one thread, 8 lookups per vector, 3.7 computed
features per row. **The machine's load average was 35 to 60**, which moved medians by up to 2 times, so each is the least of 300 rounds and only figures of one line compare well.

## Roofline

| Per row | Work | ns at 3 GHz |
|---|---|---|
| Find: one slot line and two record lines, overlapped | 3 misses | 60 to 90 |
| Copy 63 bytes out of the table | 8 words, 1 mispredicted loop | 10 |
| Move 6 features and their null bits | 7 words, 1 mispredicted loop | 10 |
| Compute 3.7 features | 10 instructions each, 1 mispredicted loop | 12 |

So computing on read should add about 22 ns to a lookup that copies a stored row. It adds 45 to 55.

## What runs on a read loop

Column copies of any type, and arithmetic of at most 64 nodes. The limit is per feature, so that reordering or dropping features never changes what is stored. A stored
column's id includes its share of the view's step limit, because that share decides when it is an error; sharing columns between views with different shares would make online and offline values differ.
For the same reason the projector applies the 1 MiB row limit to all of a view's features, also those that the request leaves out.

## Options

| | Find | Find and copy a whole row | Find and compute | Computing adds |
|---|---|---|---|---|
| Opcode loop, with merged 8-byte moves | 78 to 84 | 119 to 124 | 209 to 216 | 90 to 97 |
| Also `column * a / b + c` as one step | 91 to 96 | 140 | 201 to 202 | 61 |
| Also word copies instead of `MemorySegment.copy`, three runs (kept) | 69 to 90 | 96 to 114 | 144 to 169 | 48 to 58 |
| The same without strings, three runs | 75 to 91 | 99 to 111 | 142 to 162 | 43 to 51 |
| One generated class per view, in those runs | | | 153 to 196 | 54 to 85 |
| Generated classes after 98M lookups each way, one run | 81 | 100 | 156, against 142 | 56, against 42 |

**Generated bytecode lost, which I had not expected.** The experiment (`df040c8e`, reverted by the next commit) was a lower bound: straight-line calls with constant offsets, and no strings or overflow errors.
Its medians were worse still, 204 to 273 against 167 to 177, and its first 330,000 lookups took 510 to 760. It needed 4 to 5 s more compilation for 600 views, and 2 MB of code cache. The likely
cause of the steady result is instruction-cache misses and one mispredicted call per row; the machine has no performance counters to confirm it. With a class per manifest and view there would be 9,600.

The opcode loop's cost was instructions, about 130 per feature with bounds checks, and not the mispredictions that I first blamed. The one-step form is exact, because `x * 1.0`, `x / 1.0` and `x + -0.0`
change no bit. All of the workload's float expressions have that form; a view whose expressions do not pays the first line's price.

Errors are a status that the first failure sets, so a division by zero allocates nothing. `ViewProjectorTest` compares random views, selections and rows with the CEL runtime.

## Selecting features

The image does not list a manifest's features, and adding them would grow it by 96,000 entries. A request instead carries a bit mask for each view that it reads in part, which also serves `FeatureReader.select`.
Each loop caches projectors by view and mask. The features stay in the generation's order, not the manifest's: the client scatters them by index in either case, and manifests with the same set share a projector.

## Allocation

A profile showed that `MemorySegment.ofArray` escaped in every row copy: 65% of a store's allocation, 37 MB/s at 40,000 vectors/s. The word loop removed it, and was 22 ns faster for rows of 63 bytes. For rows of 1 KB it was
140 to 170 ns slower, so copies above 256 bytes use the overload for arrays.

## Wide sources and embeddings

| One run each | Find | Find and copy a whole row | Find and compute |
|---|---|---|---|
| 5 of 200 columns, the whole row copied first | 92 | 246 | 328 |
| The same, copying only the ranges that the projector reads (kept) | 120 | 361 | 252 |
| A 256-float embedding in every view | 100 | 360 | 531 |

The wide source was the worst gap: computing added 236 ns to finding, and now adds 132. The 5 columns are adjacent in this workload; scattered ones cost a cache line each. An embedding is copied twice, table to buffer to reply.
Copying it straight to the reply, and prefetching all 16 of its lines, were not tried.

## In a cluster

`dense.yaml` on a quiet 32-vCPU machine, 046ec18 against 59c9d80a, three alternated runs of 20 s per rate. The newer commit has many other changes, and its mass rollback also revokes.

| | 046ec18 | 59c9d80a |
|---|---|---|
| Server CPU per vector at 250,000/s, µs | 34.8 to 35.3 | 34.9 to 35.6 |
| At 1,200,000/s | 8.2 to 8.4 | 8.6 |
| CPUs of the read loops; of the protocol and log threads | 7.0 to 7.1; 2.4 to 2.5 | 8.1 to 8.2; 1.8 |
| p99 of the window without the mass rollout, at 250,000/s; at 1,200,000/s, ms | 1.5 to 2.0; 2.9 to 3.6 | 1.5 to 1.8; 3.3 to 4.9 |
| p99 of the window with it | 1.6 to 1.8; 3.9 to 5.1 | 2.9 to 3.1; **7.5 to 13.7** |

Reads cost 0.9 µs more per vector, and writes give back 0.55. **That is a regression of 4%, where the target was a gain of half.** No capacity search was run, and the cause of the last line was not isolated.

## Where a read loop's time goes

One profile each of three stores on the loaded machine, before the word copies for dense reads:

| Share of a read loop | Dense | 300 clients with TLS, overloaded |
|---|---|---|
| Kernel: send, receive, wait | 21% | 43% |
| TLS | | about 25% |
| Finding slots and records | 18% | 18% with the next two lines |
| Copying and computing | 22% | |
| Planning, pending keys and table descriptions | 26% | |

Four times Valkey's capacity needs about 4.6 µs per vector with the writes, against 6.0 to 7.2 at capacity today, and no single part is that large. About a fifth of the dense profile was cache misses on routes, projectors and table
descriptions. Projectors are now prefetched, whose gain was not measured alone. Not tried: one array per route that holds all three, and writing replies directly into the socket buffer. A sparse read is mostly system calls and TLS records,
which only fewer messages would reduce; [read-path.md](read-path.md) and [read-batching.md](read-batching.md) have the attempts with io_uring and spaced passes.
