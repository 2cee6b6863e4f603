# Gateway request handling

A handler parses up to 16 MiB of JSON and may make three cluster calls in sequence, so it cannot run on an event loop. The options were chains of
futures with a worker pool for parsing, or a virtual thread per request on the blocking client API. Virtual threads were chosen: the code is
sequential, and the blocking read checks its lease again after the thread resumes. [gateway-reads.md](gateway-reads.md) later measured the thread hand-off and removed it for small reads.

Measured with `wrk -t2 -c32 -d6s`, one vector of 80 float32 features from 8 views per request, 20,000 keys, 3 store processes, and a gateway limited to 4 processors.
The machine's load average was 34 to 53 on 32 cores, so these are not capacity figures.

| Run | Requests/s | p50 | p99 | Gateway CPU per request |
|---|---|---|---|---|
| First, with a cold JIT | 4,029 | 6.5 ms | 50.8 ms | 797 µs |
| Second | 9,879 | 2.5 ms | 11.3 ms | 290 µs |
| Third | 9,179 | 2.7 ms | 10.8 ms | 226 µs |
| 7 s, one store node killed after 2 s | 8,467 | 3.0 ms | 11.6 ms | not measured |

No request failed. A reply is 6.7 KB, of which names, statuses and event times are most.

The first admission limit counted only request bodies. That was wrong: a 150 KB request can ask for a reply of about 40 MB. Each request now reserves an
estimate of its parsed body and of its reply from half of the heap.
With a 1.2 GB heap, 32 threads sent 120 requests near the limits (14 MB of rows, or 12,000 vectors) without pausing: 3 succeeded, 117 got `OVERLOADED`, and the gateway
served both kinds afterwards.
