# Watched promotions

## Problem

A canary whose values were all `NULL` could be promoted and stay, and a retrained model with the same manifest had no rollback of its own. The [read statistics](read-statistics.md) could not decide a rollback:
they are by view and not by feature, sampled, 5 s late, and mix the reads before and after a promotion.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who counts | Clients, which alone know staleness and the results of request views. Delayed replicas and aggregates then need no code. | Store nodes, which also see hedges and retries |
| When | Every value, but only while the route's state names a watch | Always, with samples: a standing cost for a rare use, and one reader's sample is as precise as only about 100 values |
| Where the counts wait | On the client's metadata node, summed until the watch ends, so a new leader finds them | In the leader's memory; in the registry's log, at one commit a second |
| Where the watch lives | In the image's deployment, which clients need anyway, and backups and salvages copy | In a table of the catalog, beside a copy in the image |
| When an excess decides | Early if Chernoff's bound gives it less than 10^-6, and otherwise at the end | At once: one probe of an unknown key would roll back. A minimum count: no number suits both a limit of 0.001 and one of 0.5. Wilson's interval: one missing value exceeds a limit of 0.01. |
| What is rolled back | Each deployment by its own reads, those of one promotion in one survey and epoch | The whole promotion, which one deployment's gate or later promotion would block |
| A refused rollback | Retried until the watch ends | Retried without end: it could strike hours later |
| Revoking the rollback target | Needs force, and ends the watch | Letting the registry admit it again, as a manual rollback does |

A manual rollback that has begun is refused if an automatic one commits first. Before, only its later rounds compared the history, so the two could have undone two promotions.
One that begins afterwards passes with a warning, because going back further is also what an operator may mean.

## Mistakes

- Clients counted only reads whose epoch had reached the promotion's. A node answers an unchanged route without waiting for a newer epoch, so the first reads after `--model` were left out, and a short watch ended as `UNREAD`.
- The leader summed only the counts of running store processes. After a restart of the stores, a watch that had seen 40 missing values of 100, with a limit of 0.3, ended as `PASSED` on one later read. The leader now keeps each process's last sums.
- In a rollback of several deployments, one final refusal ended the wait of another whose target was only behind.

## Measurements

`WatchBenchmark`: one client reads vectors of 80 features from 8 views in batches of 500, in rounds of a million, alternately without and with a watch. The figures are the client's CPU ns per vector in the last five rounds of each.
The machine had a load average of about 50 on 32 CPUs, so the difference of 0.1 to 0.2 µs is close to the noise. Without a watch, the new cost is one volatile read and one comparison per call, which was not measured.

| Null values | Unwatched | Watched |
|---|---|---|
| None | 1,070; 830; 750; 940; 1,100 | 1,030; 820; 1,020; 1,170; 1,030 |
| 10% | 820; 870; 810; 810; 650 | 1,000; 1,160; 1,030; 1,020; 810 |

On three registry and three store processes, 1,200 deployments were watched and read once each, half of them with unknown keys, and the leader was killed halfway. Exactly those 600 were rolled back, the last within 2.5 s of the last read (one run).

## Open

The counts of a store node are lost if it and the leader both restart, and the watch is then [inconclusive](bugs/watch-forgets-counts.md). Clients could keep totals and the leader could deduplicate them by client, at the cost of one entry for each client and route in every poll.
The history checker sees row statuses but not those of features, so it cannot tell that a watch should have fired. Scripted tests check the counts.
