# Setting up Valkey as the peer

A comparison is worth only as much as the peer's tuning. Valkey 9.1.0 ran on 12 CPUs with the dense workload, 200,000 customers
instead of 950,000, and 100,000 rows/s. These runs lasted 3 or 4 s, so they rank the options and are not capacities.

## Hash encoding

A courier's hash has about 126 fields and a restaurant's 171. Raising `hash-max-listpack-value` keeps them as listpacks, which are
scanned for each field. Idle 32-vCPU machine, 4 shards, three runs each:

| `hash-max-listpack-entries` | p99 at 450,000 vectors/s | p99 at 650,000 vectors/s | p50 at 650,000 |
|---|---|---|---|
| 512 (listpacks) | 15.7, 6.9, 14.2 ms | 584, 938, 457 ms | 84 to 238 ms |
| 64 (only customers as listpacks) | 3.1, 3.6, 3.0 ms | 15.5, 28.6, 14.1 ms | 1.3 to 1.6 ms |
| 0 (tables) | 5.9, 9.0, 5.2 ms | 15.5, 6.6, 3.9 ms | 1.1 to 1.3 ms |

The default is 0, the only value that passed at the higher rate. It costs memory, which the benchmark does not compare. With 950,000
customers 64 might win; `--peer-config` can test that.

## Shards

One run each on a machine that other work kept at a load average above 30, with 64 entries, offered 750,000 vectors/s:

| Layout | Vectors/s served |
|---|---|
| 4 shards, 12 processes | 438,000 |
| 6 shards, 18 processes | 300,000 |
| 2 shards, 6 processes with `io-threads 2` | 252,000 |

This is weak evidence. The default is one process per CPU, which also sends fewer messages per vector than 6 shards (2.73 against 3.10).

## Client

Lettuce 7.9.0 was tried with one connection per shard and manual flushing once per pass of the event loop; it is not committed. Two
runs of each client alternated on a machine at a load average of 45 to 75, so only CPU time says much:

| Client | Client CPU per vector at 150,000 offered | At 300,000 offered | Most served |
|---|---|---|---|
| Lettuce | 73.5, 59.3 µs | 51.2, 49.2 µs | 264,000, 183,000 |
| Minimal RESP client | 30.8, 31.7 µs | (starved), 16.5 µs | 87,000, 420,000 |

The RESP client's first run hardly got any CPU, and served 6,000 vectors/s of 300,000. It is the one that the benchmark uses: at about
50 µs per vector, Lettuce could not exceed 400,000 vectors/s on 20 CPUs, and the RESP client served 650,000 on the idle machine.
