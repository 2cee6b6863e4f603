# Background work that outlasted the simulator's liveness limit

About one seed in 2,000 failed with "the final calls did not end in 30 s". The first guess was that merges, sweeps, exports and scans move a fixed
number of bytes per commit, and that their budgets should follow the measured commit interval. The traces of five seeds showed other causes. In two
of them the busy shard committed about 40 entries a second.

| Cause | Evidence | Change |
|---|---|---|
| An exporter retransmits its imports after 500 ms without an acknowledgement, and the new shard queued every copy. The queue grew until the 5 s write timeout bounded it. Expiry and erasures wait for the reshard. | Four seeds. In 12140380, about 90 retransmissions and 12 new imports per 3 s, for 45 s. | `ReceivedImports`: a pending import is ignored, and a saved one only acknowledged again. |
| An erasure's sweep ended its step at the first archive that waited for the disk, which cost a round per archive. | 7600068: 22 scans, and 0 bytes in 14 successive rounds of 200 ms. | The step ends when every scan has waited. |
| A merge's page that copies no row was charged in full, also in a long round. | 7600068: most steps of a 7.7 s merge added nothing to their entry. | Such a page is charged its size divided by `entryScale`. |

An archive keeps every row that it is given, so the copies also multiplied the archives at each reshard.

## Results

Virtual seconds from the end of the faults to the last call before the purge, with the change applied to each seed's own commit. One run each, because a seed is deterministic.

| Seed | Commit | Before | After |
|---|---|---|---|
| 12131700 | dd1b2851 | Over 30 | 7.1 |
| 12140380 | dd1b2851 | Over 30 | 8.2 |
| 7600068 | A working commit after 31a39620 | Over 30 | 12.6 |
| 7600129 | The same | Over 30 | 14.2 |
| 7569 | 961f34d0 | Over 30 | 24.4 |

The change also alters the history during the faults. As a control, the first two seeds ran with only the check for pending imports, enabled from the end of the
faults. Both passed, in 28.6 and 28.3 s, with the queues and archives that the copies had already filled. The other two changes were not measured alone.

## Not done

- Budgets that follow the measured commit interval. A commit that is slow because of congestion would enlarge the next entry. Every cache also receives the entries of all
  shards, so five times larger merges and backfills would load the relays five times more. Copied rows therefore stay at 512 KiB per entry, or 2 MB/s for a relayed shard.
- Seed 7569 has the least margin: it imports 512 bytes per entry, with visibility times up to 255 ms late. A new shard has no readers, so its entries might need no visibility time.
- Retransmissions still use the network, and have no backoff.
- A new primary on either side, or a restarted export, can still add an archived row twice. Existing copies are not removed.
