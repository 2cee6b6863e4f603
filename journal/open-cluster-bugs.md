# Cluster bugs and bounds that stay as they are

**`staggered-power-loss`.** After the first node has left `durable`, the restarted majority is that node and one durable member. If that member's disk is an old copy, which the promise allows for one disk per shard, both lack acknowledged writes and neither can tell. Serving would trade a refusal for a wrong answer, so the shard still waits for the third node, with any disk. No fix was tried.

**Loosened bounds.** Each was run with its old value.

| Test | Result |
|---|---|
| `RelayRouterTest`, the last acknowledgement within 50 ms (raised to 110) | Passes, and is restored. |
| `RelayRouterTest.silentRelayIsBypassedAndThenAvoided`, 90 to 150 ms | Takes 255 ms. The bound follows the relay timeout, which a08be186 raised on purpose because it expired for almost every entry on slow machines. Healthy replication took 200 ms there (`relay-groups.md`), so no fixed timeout meets both. No promise rests on the bound: a silent relay stalls the commit as a reader anyway. Not restored. |
| `LargeClusterTest`, all reads ended 150 ms after an outage | Restored; see `bug-reads-resume-late-after-outage.md`. |

The exceptions in `docs/guarantees.md` for rows in flight, under the loss of a zone while replicas move and at a primary whose disk stalls, remain. No fix was tried.
