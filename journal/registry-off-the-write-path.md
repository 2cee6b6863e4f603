# The registry on the write path

## Problem

With [lease delegates](lease-delegates.md), store nodes accept writes without a registry. Several writers still called it between their rows.

| Writer | Waited for | Now |
|---|---|---|
| A gateway | A lease renewal, to resolve the source | The delegates renew it. `WriterCache` stays for an election in which a delegate is down too. |
| A Kafka ingest node | Each checkpoint, so it copied for at most 5 s in every 30 s of an outage | It starts a checkpoint and continues. Only the first of a pass, and the last, are awaited. |
| Feast's `write-to-online-store` | The check of the view's name, once a minute | The check is refreshed in the background. A gateway's first write for a view still waits. |
| The repeat of a correction | Any newer row dated in the future | It looks up its first attempt before it reads positions. |
| A write with an idempotency key but no `_created_time` | `WriteLedger` | Unchanged |
| A replace load over HTTP, and corrections | The heartbeat; the history entry | Unchanged. Neither can finish without the registry. |

## Why `WriteLedger` stays

A repeat with an opaque key can be told from a first attempt only by a replicated record that precedes the rows; see [keyed-write-waits-for-election](bugs/keyed-write-waits-for-election.md). None of these was built:

| Option | Objection |
|---|---|
| Refuse a key without `_created_time` | It breaks every program of 0.3.0 that follows the docs on repeats. They gain nothing, because they can set `_created_time` today. |
| A time inside the key | The same, and the caller's clock would order rows. |
| Without a registry, write if no stored row has the same event time | That attempt is safe, but unrecorded. Its repeat after the outage would undo a later write. |
| Keep the records as rows of a built-in table in the source's keyspace | Sound, and the one to build if keyed writes must outlast an outage. |

The last option needs no compare-and-set. The primary returns the stored time, or else commits the proposed one, which was reserved before any attempt succeeded.
But the table needs expiry by count, or 400 keys a second take gigabytes on every cache. Reshards, backups and salvages must carry it, and the keys of the last day before an upgrade must move into it.
Corrections would still keep their tokens in the registry, so the ledger would remain as well.

Writes from Python, Java and HTTP have no key by default, and do not use the ledger. `genlock push` always has one, so without a registry its rows need `_created_time`.

`forged-token-skips-history` is unchanged. Only a signature over each shard's rows would bind a history entry to them.
