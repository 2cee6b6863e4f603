# TLS, tokens and limits

## Problem

Every port trusted every caller. Reads must stay cheap, the registry must stay off the read path, and the simulator must not need TLS.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Tokens | Random tokens stored in the registry; a shared HMAC key; signatures | Ed25519 signatures. A node needs no registry call and cannot issue tokens. The price is a revocation file that the operator copies. The other two were not built. |
| Where a connection is authenticated | A client request; a Netty handler before the framing | The handler. Protocol classes see only `Connection.getPrincipal()`, and an unauthenticated peer reaches no frame buffer or decoder. |
| Node identity | A certificate per host; one for all | One, with a fixed name, so that adding a node needs no step at the authority. A leak means new credentials for the cluster. |
| Check on a read | A per-connection set of route ids; the route's role names | The names. A route holds two precomputed strings, so the check is a flag or two hash look-ups per request, and nothing is invalidated when routes change. Its cost was not measured by itself: the benchmark uses an admin token. |

## Cost

`bench --workload small.yaml --rate 10000 --warmup 25 --duration 20`, 8 cores, 512 MiB heaps, alternating in the order shown. Other work kept
the 32-core machine at a load average of 35 to 70. Every run had 100% success and no wrong answer. The JDK runs set
`-Dio.netty.handler.ssl.noOpenSsl=true` in all processes; Ratis has its own copy of Netty and was not switched.

| Round | Transport | Server µs/vector | Client µs/vector | p50 ms | p99 ms |
|---|---|---|---|---|---|
| 1 | plain | 147.3 | 85.8 | 0.29 | 4.7 |
| 1 | BoringSSL | 175.1 | 101.7 | 0.45 | 7.1 |
| 1 | JDK | 178.4 | 98.4 | 0.41 | 6.3 |
| 2 | plain | 145.5 | 56.3 | 1.75 | 24.6 |
| 2 | BoringSSL | 161.5 | 74.7 | 1.01 | 15.4 |
| 2 | JDK | 158.3 | 71.6 | 1.28 | 22.9 |
| 3 | plain | 136.7 | 83.5 | 0.30 | 4.8 |
| 3 | BoringSSL | 175.2 | 89.2 | 0.78 | 16.8 |
| 3 | JDK | 167.4 | 79.6 | 0.82 | 14.0 |

The server means are 143, 171 and 168 µs. The two providers are equal within the noise, although BoringSSL was expected to win. So the client
library does not depend on netty-tcnative, and nodes keep Netty's default. Five of the nine runs missed the workload's 10 ms p99 limit, one
of them without TLS, so these runs say little about latency. The cost at capacity was not measured.

## What the audit found

| Gap | Found by | Fix |
|---|---|---|
| A scan with an arbitrary cursor threw on the protocol loop, which ends the node | Reading | Refused |
| Each connection could hold a 64 MiB incomplete frame and 128 MiB of replies, with no limit on connections | Reading | `PortBudget` |
| One batch of reads could build several replies of 32 MiB | Reading | One limit per batch, from the heap |
| Requests left the queue's count before they waited for a lease or the registry; a scan counted only its own few bytes | Reading | Counted until answered, with the reply's size |
| CBOR had no limit on the number of values, and nulls reached the catalog | Reading | `MessageCodec.decodeRequest` |
| A write's keys were not validated | Reading | `WriteValidator` |
| The gateway did not count a chunked body while it arrived, and ran a request of any estimate if it was alone | Reading | `TransferLimit`, a maximum estimate |
| Armeria logged plain HTTP sent to a TLS port as a hex dump, which would include a token | Trying `http://` and reading the log | The port parses plain HTTP and refuses it |

The first `TransferLimit` counted with `peekData`, and its test showed that nothing was counted: on a filtered stream, Armeria's
`aggregate()` runs the filter only once the whole body has arrived. The body is now passed on as a plain publisher.

Jazzer ran 6,340,636 inputs in 201 s on `DecoderFuzzTarget` and found nothing. It does not reach the read frame parser, which needs a running node;
3,000 seeded mutations cover that. 40 requests of each administrative kind with boundary values caused no internal error.

## Review of two rewritten tests

Each test was run against a build with its protection removed.

| Test | Removed | Result |
|---|---|---|
| `TransferLimitTest`, which was changed to wait for the server's count instead of the client's | The plain publisher | It fails. Its assertions had not changed. |
| `unreadRepliesCannotFillTheMemory`, which was changed to wait for a closed connection instead of a log line | Unsent replies in the port's budget | A connection still closed, with nothing in the log, so that condition alone passed. The test now also requires a new log line with the limit as the reason, and fails. |

Its first form was weak too: another test of the class writes the same line to the same log.

A gRPC body was counted while it arrived, but decompressed and parsed before it reserved its share of the handlers' budget. `GrpcMemoryLimit` now reserves first.
