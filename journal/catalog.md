# The catalog's state machine

## Problem

Commands must be all-or-nothing and safe against stale leaders and double commits. They share an event loop with lease grants, and
must stay quick with 1,200 deployments and 18,000 generations.

## Design

The state is persistent maps, so a command edits a copy, a dry run discards it, and `status` reads it on another thread. The alternative,
mutable maps with validation before mutation, was not built: it needs every check written twice. Definitions that are not in the image, and the feature lists of
manifests, are held as compressed bytes that a snapshot copies without encoding.

## Measurements

Through the HTTP gateway of a local cluster (3 registry and 3 store nodes, no rows, no reads), on a shared 32-core machine with a load average of 34 to 46.
Each apply has 600 views with 6,000 distinct expressions. The two versions ran one after the other, not alternately, so the gain is approximate.

| | First version | Expressions checked in parallel, fingerprints off the loop |
|---|---|---|
| First apply after a start | 3.18 s | 3.70 s |
| Second apply | 1.55 s | 1.42 s |
| Applies 4 to 9 | 0.77 to 0.97 s | 0.54 to 0.68 s |
| Apply 30, with 18,000 generations | 0.87 s | 0.50 s |

A profile of the first version put 174 of 275 background samples in CEL and 58 in parsing. The cold apply did not improve and was not profiled.

| 1,200 deployments, 4 runs in each version | 1,200 generations | 18,000 generations, most retired |
|---|---|---|
| Promotion | 0.23 to 0.40 s | 0.18 to 0.32 s |
| Rollback | 0.10 to 0.23 s | 0.08 to 0.16 s |

1,200 manifests took 3.3 to 4.4 s from 16 threads. The registry's snapshot was 27 to 29 MB, with up to 16 MiB of cached replies. A query repeated every
20 ms took at most 492 ms during the cold applies, and 348 ms during 17,000 commands that spanned two snapshots.

## Rollback history

A plain stack returns to an abandoned route if that route also occurs lower down, so a rollback marks the older steps that lead to the route
it leaves. Random command sequences (150 seeds of 300 commands) found two defects in this:

- Routes were compared by table id, so an abandoned route came back after its generation was retired and applied again. They are now compared by fingerprint.
- Skipping steps also rewound the route of the manifest being left, and a stopped generation in its past refused a rollback to a healthy
  target. The first guess, that a skipped step restored its own abandoned route, did not fix it. The manifest being left now keeps its route.

A promotion that moves nothing still raises the epoch. Otherwise it would return the epoch of an unrelated promotion, which `rollback --epoch` would undo.
