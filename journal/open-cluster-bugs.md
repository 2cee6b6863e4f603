# Cluster bugs and bounds that stay as they are

**Loosened bounds.** Each was run with its old value.

| Test | Result |
|---|---|
| `RelayRouterTest`, the last acknowledgement within 50 ms (raised to 110) | Passes, and is restored. |
| `RelayRouterTest.silentRelayIsBypassedAndThenAvoided`, 90 to 150 ms | Restored; see `bugs/silent-relay-is-bypassed-late.md`. |
| `LargeClusterTest`, all reads ended 150 ms after an outage | Restored; see `bugs/reads-resume-late-after-outage.md`. |

**Exceptions that `docs/guarantees.md` had gained.**

| Exception | Outcome |
|---|---|
| Rows in flight when a zone is lost during a move (110bb814) | [Fixed](bugs/zone-loss-during-move-fails-reads.md) and removed. A second zone that is lost before the replicas have returned is two failed replicas. |
| Rows in flight at a primary whose disk stalls (afe4264e) | Not reproduced: `InFlightRowsTest.primarysDiskStalls` and a case of `ScheduledVisibilityTest` fail no read on 4 and 12 simulated nodes. It stays, because it was measured on 48 machines and its cause is unknown. |
| A restart of all nodes takes 22 to 33 s (b08af4af) | Stays. It is the start of cold JVMs on one core; [fault-testing.md](fault-testing.md#the-time-of-a-restart-of-all-nodes) has three attempts, and no other was made. |
| A reshard stalls writes for up to 1 s instead of 0.5 s (13bde227) | Stays. The switch needs several registry commits and the acknowledgement of every reader. Nothing was tried. |
