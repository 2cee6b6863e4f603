# Decoding Kafka records in parallel

## The problem

One thread polled, parsed, encoded and positioned every record, at 79,000 to 89,000 rows/s. Parsing and encoding were about 85% of its time. The target is 800,000 rows/s on 8 cores.

## Options

| Option | Result |
|---|---|
| A worker for each partition | Not built. A topic of one partition gains nothing, and the checkpoint, the count of consecutive rejections and the observed key format would all become shared state. |
| Split the decoder into a stateless part and a stateful one | Not built. The record key's parse is a fifth of the decoder's time, and which parse is needed depends on the state. |
| Decode speculatively, and repeat in order whatever failed or changed the state (chosen) | Errors, stops and schema requests keep their one code path. |

A poll stays limited to 16 records, because only that bounds the heap for compressed batches. `PolledBatch` therefore joins polls up to 4 MiB.

## Measurements

`KafkaBenchmark` with 4M records, on 32 vCPUs at a load average of about 30. These are single runs.

| Step | Rows/s | CPU per row, µs |
|---|---|---|
| Before | 89,000 | 13.0 |
| Parallel decoding, under a profiler | 227,000 | 23.1 |
| And Jackson's buffers per thread, and a socket buffer that the kernel sizes | 343,000; 190,000 under a profiler | 14.4; 16.6 |

Jackson's shared pool of buffers took a quarter of the workers' time.

## What remains

The ordering thread takes 1.8 µs per row on this machine, half of it in Kafka's consumer. That limits a node to about 550,000 rows/s with any number of processors.
The next steps are a thread for the consumer alone, and in the workers the map of boxed fields and the regular expression for timestamps (9%).
