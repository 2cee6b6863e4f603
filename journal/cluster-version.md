# Cluster version and wire negotiation

## Problem

Peers required equal wire versions, so any new format meant stopping the cluster. Three changes had avoided a new version instead: a delay probe disguised as a
commit query for shard -1, witness support as the value 2 in a boolean, and CBOR templates matched by hand. The codec also dropped unknown fields, so an older registry node
would have applied a different command without an error.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Preamble | The highest version, then the lowest | Both in one integer: 0.1.0 would report "wire version 131074". With this order it reports version 2. |
| Frames before the peer's preamble | Sent in the sender's lowest version | Waiting costs a round trip for each connection. |
| Ranges of store nodes | In `Register`, kept in the registry's state | In `NodeInfo`, which every client receives |
| Ranges of registry nodes | Polled once a second, and checked by the leader. A node that applies a version beyond its range stops. | In the log, where a range outlives a downgrade |
| Unknown fields | An error, except in replies to clients. A logged command that cannot be decoded stops the node. | Treating it as a refusal, as before, lets replicas diverge. |
| Data of 0.1.0 | Version 1 during the replay of its log; the first leader raises it to 2 | Reading it as version 2 |

The last was my first design, and was wrong. In 0.1.0 a view kept its own copy of the source's descriptions, so applying an unchanged view after a change of them raised the epoch. With shared
sources the replay would skip that epoch, and later entries would name the wrong incarnations. Views therefore keep their copies until the version rises. A directory that
0.1.0 wrote with that sequence opened with the same epochs in its history.
