# The initial design and its evidence

These decisions were made before any of this code existed. The figures come from the design study:
throwaway prototypes on shared 32-core x86 machines and small VMs, whose repeated runs varied by up to 2x.
They were not measured again here. Later entries say where the implementation departs from them.

## One leased reader per shard, not a majority read

The problem: a read must be linearizable, and must cost little CPU.

A lone request and reply cost 12 µs of CPU on loopback and 25 to 200 µs between VMs, against 0.2 µs when pipelined. So messages, not
lookups, set the capacity. A read-only Java prototype (6 one-core servers, 3 replicas, 3 keys per vector) held p99 < 10 ms up to:

| Routing | Messages per vector | 6 clients | 600 clients |
|---|---|---|---|
| Any one reader, smallest cover, sticky | 1.75 | 1,800,000/s | 130,000/s |
| The same, random node | 1.75 | 1,600,000/s | 90,000/s |
| One fixed replica | 2.5 | 1,400,000/s | 60,000/s |
| Majority read | 3.5 | 700,000 to 1,000,000/s | 50,000/s |
| Valkey Cluster, minimal client | 2.5 | 500,000/s | 70,000/s |

Chosen: the first row. Its price is that commits wait for every reader, so a dead reader stalls writes until it is fenced, and every
cache adds to that risk. `reader-lease.md` shortens the stall.

A randomized model of the roster rules (one shard, five nodes) passed 1,000,000 runs, and failed when any one of ten rules was removed. It
did not cover liveness, snapshots or wall clocks.

## Consensus only for the registry

A Ratis write took 7 to 10 ms, about 700 a second per client, and an election 0.7 s. That fits a 3 s lease and 50 definition changes a
day, but not 100,000 rows/s. So shards use primary-backup replication whose membership the registry decides, as in PacificA.
Ratis's linearizable read can skip the leadership check, so leases are granted behind a committed no-op.

## Serve from off-heap tables

An off-heap table gave 3M rows/s per thread against 0.13M for a RocksDB `get`. A dependent DRAM load took 430 ns, and 60 ns with 8 in
flight, so a frame's lookups are overlapped.

## Transform at write time, for every maintained generation

CEL's planner runtime gave 17M to 22M evaluations/s. Computing rows when they are written keeps reads a plain copy, and keeps a rollback
target current, so a rollback changes a route and reloads nothing. The cost is memory and write work for each maintained generation.

## Key everything by generation, and nothing by epoch

A cache key shared between generations is how an old model receives new values. An epoch in a cache key is how a rollback empties every
cache at once. Tables, routes and row tags therefore name generations only.
