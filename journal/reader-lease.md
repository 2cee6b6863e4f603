# A short reader lease beside the 3 s lease

## Problem

Commits wait for every reader, so a failed reader stalls writes until it is fenced: detection plus 3.1 s. The target is under 1.5 s. The 3 s
lease cannot simply shrink, because it must outlast a registry election.

## Options

| Option | Result |
|---|---|
| The single 3 s lease | Built (commit 685cd36). Measured below. |
| Fence from the leader's last grant instead of from the removal | Not built. It saves only the detection time, so the stall stays above 3.1 s. |
| Treat a refused connection as proof of death | Rejected. A firewall or proxy refuses connections to a live reader too. |
| Short leases between a shard's voters | Not built. A reader's quorum is the voter set of the roster that it has seen, which may be older than the primary's, so every roster change would need a joint quorum. Each node would also exchange renewals with all its peers. |
| Short leases from the registry nodes as witnesses | Built and kept. |

The last option keeps the idea of the one before, a quorum of grantors that needs no election, but the quorum is fixed and the replication
protocol is unchanged: the registry only clears `departing` sooner.

The first sketch had every node ask all witnesses four times a second. An ordinary grant proves as much, so a node now asks them only when its
last grant is over 375 ms old. A healthy cluster sends no additional message.

Two cases needed rules of their own:

- A fenced process wakes up with its old image after the registry has marked it live again. A witness therefore grants only to a process that has
  seen the last change of its own node record.
- A witness confirms a fence and then restarts from an old disk. It therefore grants nothing in its first 3.1 s, after which the long lease has ended.

## Measurement

Local clusters of 3 store and 3 registry nodes, one for each variant, ran side by side on a busy 32-core machine (load average about 45). One
HTTP client wrote 40 keys every 20 ms and another read continuously. The figure is the longest write call after each signal.

| Fault | Single lease | With the reader lease |
|---|---|---|
| `kill -9` of a store node | 3.72, 3.58, 3.62 s | 1.45, 1.34, 1.35 s |
| `SIGSTOP` of a store node | 4.22, 4.12, 4.07 s | 1.16, 1.37, 1.42 s |
| `SIGSTOP` of each registry node in turn: failed reads, longest read | 0, 13 ms | 0, 13 ms |

150 simulator seeds passed before the change landed.

## Cost

A store node whose protocol thread stalls for about 1 s now refuses reads, where it had 2.75 s before; the registry would remove it at about that
point anyway. If a majority of registry nodes stops at once, reads are refused after about 1 s instead of about 3 s. The value 1.2 s is the longest
that meets the target.
