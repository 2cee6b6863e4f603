# Making Ratis safe against lost and old disks

## Problem

Raft assumes that a disk never forgets. Genlock promises to survive a registry node that returns with an empty or an old disk, and
its leases need a barrier that a deposed leader cannot pass. The source of Ratis 3.2.2 was read for both.

| Found in the source | Answer | Test |
|---|---|---|
| `RECOVER` formats a missing directory (`StorageImplUtils`) | An identity file decides every format | `MemberDirectoryTest` |
| Nothing detects an old disk | `RestartGate` | `oldDiskCannotElectALeaderThatLacksACommittedEntry` |
| `appendEntriesAsync` checks the group but not the recipient's id, so a new disk on the old port would acknowledge for the voter that it replaces | `RpcGuard` refuses it | `RpcGuardTest` |
| `AtomicFileOutputStream` renames without a directory sync; an installed snapshot is not flushed | `DirectorySync` before each vote, acknowledgement and apply | `RpcGuardTest` checks the order; no test cuts power |
| A pause of 60 s closes the server | The threshold is ten years | `RatisPropertiesTest` |
| A leader that stepped down abstains for 10 s | 1 s | none |
| Purging waits for the slowest follower; snapshots are off | Purge up to the snapshot | `purgesTheLogWhileAFollowerIsDownAndSendsItASnapshot` |
| Only log appenders reset gRPC's reconnect back-off, so a vote request can fail fast on a channel that failed earlier | Reset the channel and retry once | none |
| The retry cache expires | No Ratis client is used, and every command tolerates a late duplicate | `snapshotAndLateDuplicatesOfEveryCommandLeadToTheSameState` |

The barrier is an ordinary entry that the proposer recognizes when it applies it. That needs nothing from Ratis but the log, so
leadership is only a hint and the simulator can replace Ratis with a few lines.

## Where the gate sits

- Delaying the start of Ratis until the peers have answered: rejected. After a total outage each node needs the others' log positions,
  which only a started Ratis has, and it cannot enforce "only logs as new as the newest reported".
- A gRPC interceptor through `GrpcServices.Customizer`: rejected. It sees only incoming calls, and a candidate with an old disk
  votes for itself, so its outgoing requests need the gate too.
- A custom `RpcType` around the gRPC one: chosen. It sees both directions as decoded messages.

With five voters the gate can open without the fourth peer. A commit or election that counted the previous process and is still
incomplete at that moment would not show in the three reports. The gate waits 3 s, several election timeouts, before it accepts
three. This narrows the window but is a timing argument, and it matters only with an old disk and a partition at once.

## One flag for formatting

Separate "bootstrap" and "join" flags were considered. A bootstrap flag left in a service file would turn a lost disk into a founder
with its old id. Instead every format draws a new id, and the peers' reports decide between founding and joining. The price is that
founding needs every node, and that a lost disk counts as an answer for the gate: with three voters, one lost disk together with one
old disk is beyond the promise.
