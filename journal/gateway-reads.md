# The cost of an HTTP read

A read of one vector (80 features, 8 views, 4 keys) took 200 to 300 µs of gateway CPU, while the store node needed under 20 µs. The target is 50 times
Feast's server per core. Feast serves about 90 vectors/s, which leaves about 220 µs for gateway and store together.

All figures are CPU time from `/proc`, under `tools/feast/read_load.py` (closed loop, 32 connections, every value checked, none wrong). The machine's load
average was 30 to 70 on 32 cores, and identical runs differed by up to a factor of two.

## Profile

The first guess was the thread switches. On a gateway pinned to one processor that was wrong: JFR put 59% of the Java samples of a Feast read in encoding
the reply (14% in `Instant.toString`, 9% in formatting doubles), 7% in parsing and 24% in the event loops. But the two gateways differ:
`/v1/vectors` took about 90 µs on one processor with the serial collector, and about 200 µs with 4 processors and ZGC, as `cluster up` sizes it.
There, wake-ups of other threads do matter, and JFR's Java samples do not show them.

## Changes

1. **Fragments.** `JsonOutput` copies pre-encoded names and statuses, formats each row's time once, and formats numbers with Jackson's `NumberOutput` directly into the buffer.
2. **No virtual thread for a small read.** A body of up to 16 KiB whose reader is cached is parsed and encoded on its event loop. The lease is checked again
   before encoding, as the blocking client does. A cache miss, an ended lease or more than 2,000 values (a list counts as 100) take a virtual thread.

Gateway µs per request with 4 processors and ZGC, three alternating runs of 3 s:

| Version | Feast's protocol | `/v1/vectors` |
|---|---|---|
| Jackson's generator, virtual threads | 311, 279, 293 | 222, 208, 203 |
| With 1 | 276, 241, 229 | 199, 192, 191 |
| With 1 and 2 | 198, 186, 169 | 141, 147, 142 |

On one processor, change 1 took a Feast read from 218 to 89 µs in a single pair of runs, and `/v1/vectors` from 108, 89, 92 to 163, 80, 63. A prototype of change 2
gained nothing there (155, 78, 78). It was kept for the gateway with several processors, which is the default. Change 2 was not measured without change 1.

Reads over gRPC take the same path; [python-reads.md](python-reads.md) has their figures.

## What remains

After change 1, encoding is 29% of the Java samples, a third of that in doubles; parsing is 10%, and Armeria's and the client's event loops 41%. A bare request and reply on
loopback costs about 12 µs, so the gateway is still several times above its floor. Not tried: a client on each HTTP event loop, which would remove the last two thread switches
but multiply the connections to store nodes; a bare Netty handler in place of Armeria; another collector. Callers that need more should batch, or use the Java client.

## Against Feast

`docs/feast.md` has the figures per CPU second. Feast ran with what its documentation advises and 0.59 offers: 2 x cores + 1 workers, a long registry TTL with the
threaded cache, keep-alive and no access log, with hiredis and uvloop. A feature service was expected to be its faster request, but was slower for single
vectors, so the ratio uses the feature list. Vectors per second of wall time in the same runs:

| Request with `features` | Feast | Genlock |
|---|---|---|
| 1 vector | 73, 90, 81 | 5,346, 8,026, 7,745 |
| 100 vectors | 436, 472, 162 | 28,988, 51,471, 24,690 |

Other work took half or more of the processor during the last pair. Both systems were warmed up without pinning. Feast's Go and Java servers were not measured.

## Choices in the protocol

Errors keep Genlock's body instead of Feast's doubly encoded one. Feast's client then raises `RuntimeError` with the message, and callers get one format on all routes.
`/write-to-online-store` checks the view's name against the bound source, because a Feast client sends all its views to one URL, and two of them may have equal columns.
