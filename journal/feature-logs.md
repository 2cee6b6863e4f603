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

A later run logged all 1,200 deployments. Three stores held a tenth of the keys, and 4 clients read 100,000 vectors/s beside 4,000 written rows/s, at a load average of 104 to 140. The three samples alternated in phases of 15 s. The figures are CPU µs per offered vector, from `/proc`.

| Sample | Stores | Load process | Sum | Its encoder thread |
|---|---|---|---|---|
| 0 | 14.35, 13.13, 13.52 | 16.36, 17.17, 17.37 | 30.7, 30.3, 30.9 | 0 |
| 0.01 | 14.18, 14.41, 12.66 | 16.22, 15.98, 16.46 | 30.4, 30.4, 29.1 | 0.19, 0.19, 0.18 |
| 0.1 | 13.01, 15.98, 13.37 | 17.25, 18.09, 18.23 | 30.3, 34.1, 31.6 | 1.00, 1.16, 1.03 |

The second phase at 0.01 served 4.5% fewer rows than were offered, so its sum per served vector is 31.8. The noise hides the cost at 0.01. The encoder thread is 0.6% of the sum, and a tenth of the mean increase at 0.1 is 0.4%.
Near capacity, batching makes a vector cheaper, so the share is higher there.

The history node took 1.2 to 1.8 cores in all phases, also at a sample of 0. Its profile was led by writing files, one for each table and flush, and by the gauges.
It counted 0.2% of the logged vectors as dropped at 0.01, and up to 5% at 0.1. That client did not yet repeat a message that it could not send. With the repetition, a light run dropped none of 35,000, against 45 of 20,000 without it.

## Skew

The design had replies carry each key's commit time, which would cost every read bytes. The check instead accepts any state of the key within 1 s of the read, or the one before. The history checker is what tests linearizability.
At first that earlier state counted at any age, so a missed nightly load, or `NOT_FOUND` for a key that was written once, was only timing skew. It now counts for a minute after the write.

A `decayed_sum` depends on the store's exact read time, so it is the one function that is compared with a tolerance.

## Drift

Hourly histograms in the history node would need bins before the values are known. The index is computed from a sample of the log instead, with the reference's deciles.
With deciles alone, a tenth of the values being 1,000 times too large gives an index of about 0.07 by calculation, so the ranges outside the reference's values are bins of their own.
