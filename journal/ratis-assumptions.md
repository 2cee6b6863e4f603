# What the registry assumes about Ratis

The sources of `ratis-server`, `ratis-server-api`, `ratis-grpc` and `ratis-common` 3.2.2 were compared with the package `registry.ratis`. Each mismatch was then reproduced on a real Ratis server in `GuardedRatisTest`, with requests that the test writes. None was shown on separate processes.
[An earlier reading](registry-consensus.md) covered formatting, ids and timeouts.

## Mismatches

| Assumption | Source | Bug |
|---|---|---|
| A follower's voters are those of its log | `ServerState.updateConfiguration`, `notifyTruncatedLogEntry`, `SnapshotInstallationHandler` | [Forgotten in three cases](bugs/truncation-forgets-new-voters.md) |
| An installed snapshot discards a log that contradicts it | `SegmentedRaftLog.onSnapshotInstalled` | [Only one that ends within it](bugs/snapshot-keeps-uncommitted-entries.md) |
| A voter's last entry never falls behind what it acknowledged | `ServerState.getLastEntry`, `StateMachineUpdater.reload` | [It does until a snapshot is loaded](bugs/installed-snapshot-shortens-log.md) |
| A follower commits only entries that it has compared | `ServerImplUtils.effectiveCommitIndex` | [One more without a previous entry](bugs/first-append-commits-unchecked-entry.md) |
| Every pause of the state machine ends | `ServerState.installSnapshot` | [Not that of an abandoned installation](bugs/abandoned-installation-ends-snapshots.md) |
| An election ends within its timeout | `LeaderElection.waitForResults` starts the timer after the requests are submitted | [A vote could outlast the gate's wait](bugs/forgotten-vote-elects-second-leader.md) |

Two more were found on separate processes: a leader [never replaces a stalled channel](bugs/no-election-after-healed-cut.md#the-leaders-channels), and [repeats a refused snapshot without a delay](bugs/refused-snapshot-exhausts-leader-heap.md).

## Confirmed by reading

| Assumption | Source |
|---|---|
| The term and the vote are saved before a reply, with a sync and an atomic rename, but without a sync of the directory | `RaftServerImpl.requestVote`, `AtomicFileOutputStream`, `FileUtils.move` |
| A vote for another node is decided under the division's monitor | `RaftServerImpl.requestVote` |
| A repeated request of the same candidate and term is granted again; a pre-vote changes no term | `VoteContext` |
| The flush index rises only after a sync, with the default settings | `SegmentedRaftLogWorker.flushIfNecessary` |
| A leader counts only its flushed entries, commits only by an entry of its term, and needs both majorities of a joint list | `LeaderStateImpl.getMajorityMin`, `RaftLogBase.updateCommitIndex` |
| The reply to a heartbeat acknowledges no entry | `RaftServerImpl.appendEntriesAsync`, `GrpcLogAppender.onNextImpl` |
| A voter's refusal with a later term deposes the leader | `LeaderStateImpl.onFollowerTerm` |
| A leader counts a snapshot as installed only after a reply to every chunk | `GrpcLogAppender.installSnapshot` |
| The last request of a snapshot may have no file chunk | `SnapshotManager.installSnapshot` |
| The state machine hears of a truncation before the files change | `SegmentedRaftLogWorker.TruncateLog` |
| A truncation is not synced, but a closed segment is read only up to the index in its name | `FileUtils.truncateFile`, `SegmentedRaftLogInputStream` |
| `takeSnapshot` may return no index, and nothing is purged then | `StateMachineUpdater.takeSnapshot` |
| The file of voters is written before `notifyConfigurationChanged`, and unknown fields in it are skipped | `RaftServerImpl.applyLogToStateMachine`, `RaftStorageImpl` |

## Read, and not tested

- An election takes the monitor of a wrapper, not of the server, so it races with incoming requests. `changeToLeader` checks the role again, and no unsafe order was found.
- A candidate with a committed entry ignores the votes of empty logs. That can delay an election until a founder has got its first entry.
- `StateMachineUpdater.reload` publishes the applied index two statements before it ends the load, so a whole installation between those would [not be loaded](bugs/second-snapshot-stops-follower-applying.md).

Not read: the staging of new voters, the segment cache's eviction, gRPC's flow control and TLS.
