# Feature logs, skew and drift

## The path of a record

| Option | Result |
|---|---|
| Clients connect to the history node | Needs its address in every client, a second authenticated port, and 3,000 connections |
| Clients send to their metadata node, which the history node polls | Chosen. The existing roles apply, and a store only queues opaque bytes. |

## Cost

`bench worker` read 100,000 vectors/s of `dense.yaml` from 100 deployments with 4 clients, on a shared machine at a load average of 45 to 80. The sample changed every 9 s, three times each.

| Version | History node, per logged vector | Dropped at a sample of |
|---|---|---|
| Records in CBOR, decoded in full and encoded again | About 85 µs | 0.2: 22 to 34% |
| `LoggedReadCodec`, and only variable columns decoded | 21 to 36 µs | 0.1: none |

The first version also sent a message for each route and 100 ms. With 1,200 deployments and a sample of 0.01 that is about one for each read, so it was changed before any measurement.

At a sample of 0.01, the client's encoder thread took 0.020 to 0.022 cores, or 21 µs per logged vector. Clients and stores took 2.7 to 3.9 cores together, so that is 0.5 to 0.7%. Their totals varied by more than 10% between phases, which hides the share of the loops. Capacity with and without logging was not compared on a quiet machine.

## Skew

The design had replies carry each key's commit time, which would cost every read bytes. The check instead accepts any state of the key within 1 s of the read, or the one before. The history checker is what tests linearizability.
At first that earlier state counted at any age, so a missed nightly load, or `NOT_FOUND` for a key that was written once, was only timing skew. It now counts for a minute after the write.

A `decayed_sum` depends on the store's exact read time, so it is the one function that is compared with a tolerance.

## Drift

Hourly histograms in the history node would need bins before the values are known. The index is computed from a sample of the log instead, with the reference's deciles.
With deciles alone, a tenth of the values being 1,000 times too large gives an index of about 0.07 by calculation, so the ranges outside the reference's values are bins of their own.
