# How the benchmark finds where the time goes

## Problem

A p99 on many machines did not say whether the generator, the client, the network, a store or a host had made the slow reads slow. The slowest 1% are known only after all workers' results are merged, and each machine can return about 64 kB.

## Options

| Option | Verdict |
|---|---|
| A histogram for each part | The parts' own p99s belong to different reads, and do not add up. |
| Each worker keeps its slowest reads | A quiet machine's slowest reads are not among the slowest of all, and a stalled one has too many. |
| **Buckets by total latency, with the sums of the parts and counts by store** | Chosen. Tables add up, and so do the parts. With 8 buckets per doubling, a total is within about 6%. |
| The store's time from the reply's cluster time | That clock is corrected at each lease, by more than the time to be measured. The reply has 4 more bytes instead. |
| The servers' CPU shares from their metrics | A killed server reports nothing, and the echo has none. `bench monitor` reads `/proc` beside each. |

A read costs seven additions and one map lookup. That was not measured by itself.

## Limits

- A request that waits in the socket of a stalled store counts as network time, and so does a reply that waits for a stalled client. The machines' shares of the slowest 1% tell those apart. Kernel receive timestamps would do it for each read.
- The table covers a whole run, so it shows one bad window only if that holds the slowest 1%.
- A read that is repeated after a revocation counts its first attempt as schedule delay.
- On one machine, roles that share CPUs have the same shares.

## Found while rehearsing

- `--peer echo` was refused, because `echo` is also a subcommand.
- The set-up waited for each block of its load, and a delayed keyspace takes 0.6 s for any write. Each thread now has six in flight.
- The history's final calls wait for erasures to be purged, so killed stores must return before `verify call` ends.
- A `verify call` process that fails does not record its writes in flight, and the checker then reports reads of them as violations of P2, beside the failure of liveness.

## The benchmark's own stalls

On 1,000 machines only two windows missed 10 ms: the first, and that of the mass promotion. The class loading log of one worker showed that its loop linked a lambda at the first measured read, for the table above,
and three more in the mass rollout. It now links none there. **That is no gain of the product, and its effect on those windows was not measured.** The promotion also makes each process fetch and load a manifest, on a low-priority thread.
