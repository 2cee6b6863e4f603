# Simulation and the history checker

**Problem.** The promises depend on orderings that real processes reach rarely and never twice. Seeds below belong to the code of their
time: any protocol change gives a seed another history.

## Choices

- **No linearizability search.** A row is the maximum of its writes, so pairwise conditions suffice. One is easy to miss: a read that
  returns a write cannot take effect before that write was sent, so its start is the later of the two invocations.
- **Pauses inside a call** run the scheduler recursively from `getNanoTime`. Threads with hand-over would allow any number of such pauses;
  recursion allows one at a time and needs no thread switch. Only recursion was built.
- **A model of Raft's visible behaviour**, not Raft. Ratis has its own threads and clocks and cannot run from a seed.
- **Each seed leaves out about half of the fault kinds**, so that crashes do not constantly erase the states that other faults build.
- **The scenario has its own oracle.** The benchmark's identifies a write by its event time, so it cannot express equal event times or
  tombstones.
- **Placement commands are injected into the log.** The real planner adds caches only above 200 keys/s.

## Failures

| Seed | Report | Cause | Fix |
|---|---|---|---|
| 952 | P7: an admitted manifest was refused | Product. The catalog remembered only successes under an idempotency key. A revocation was refused because its manifest was active, and the manifest was revoked 4.6 s later, when it no longer was, with no further call. A delayed attempt had been decided again. A refused rollback could have taken effect the same way. | Final refusals are remembered too. The same seed then passed. `CoordinatorTest.delayedAttemptOfARefusedCallIsRefusedOnAnyLeader` |
| 33, 274 | The final calls did not end | Scenario. A slow reader waited for a manifest that the operator had already revoked. | Readers wait only for the manifest that is never revoked. |
| 66, 298 | P6 on an admission | Checker. It counted every generation of a newly admitted manifest as newly routed, though not those of a promoted one. The rule exempts generations that the active route already serves. | Admissions are compared with the active route, like promotions. That also dropped the check for a stopped generation, which the exemption does not cover; a review restored it for every route that is admitted, activated or moved. |
| 3018, 3650 | P5: wrong route after a rollback | Checker. Its model predated commit c469c81, since which a rollback neither restores a skipped route nor moves the manifest that it leaves. | The model follows both rules, and still expects one exact route. |

Still open: refusals that the leader makes before the log (parsing a definition, building a manifest) are not remembered, so a delayed
attempt can still register a definition or manifest. That changes no route.

## Making the checks able to fail

The first fault mix found most mutations, but late, and missed three.

| Mutation | Before | Change | After |
|---|---|---|---|
| Witness majority, barrier | Seeds 186 and 91 | A client cut off together with a node; the probe of every replica | Seed 29 for both |
| Witness known epoch | Survived 500 seeds | A cut that ends between the two leases, with the leader's direction healing last | 1 of 700 seeds |
| Acknowledging before the sync | Survived 700 seeds | Disks stall for up to 0.5 s before a total power loss | Seed 9 |
| Lease check before the read instead of after | Survived 500, 700 and 1,000 seeds | The suspended node's replicas are moved away, so it drops its tables under the read | 2 of 1,327 seeds |

The real client is a poor detector of stale replicas: it learns the new roster, hedges, and closes silent connections. My guess that the
probe alone would expose the order of the lease check was wrong. Stale rows are harmless there, because the read began before the pause;
only a dropped table gives a wrong answer.

No restart reveals a missing `fsync` call, so `DiskSyncTest` observes writes and syncs with Flight Recorder.

## Cost

The first version took 0.91 CPU-seconds per seed over 600 seeds, compilation included. The profile was flat: CBOR 29%, the event queue
about 9%. Running timers without a second event, shorter fault periods, lower call rates and ending the load early in three seeds of four
together gave 0.40 over 2,000 seeds. They were not measured apart, and the machine was shared. With the probe, 7,000 seeds took 0.34 each.

## Large runs for 0.2.0

On 15 or more machines with 8 cores, 45,000 seeds take about 12 minutes.

| Commit | Seeds | Safety | Liveness | Memory refusal without a fault |
|---|---:|---|---|---|
| dc04ee25 | About 34,000 | 1 P3, a gap in the model (20232937) | About 9, mostly [retransmitted imports](background-pace.md) | 2 |
| 58962704 | 45,000 | 2 P3, both [faults of the store](correction-replays.md) | 4 (30012469, 30142899, 30181817, 30221843) | 1 (30141644) |
| The code of e5a49d30 | At least 27,000 | None | 1 (50120144) | 4 (50141060, 50150834, 50191164, 50191456) |

The liveness failures of the last two rows were not analysed; all but one are a call that failed outside a fault. The one memory refusal that was analysed (10140679) rested on a 4 s old report of a node that was cut off.
Three of the last run's 15 machines had not finished when it was stopped, and I did not check whether they were slow or stuck.

At dc04ee25 the simulator caught all 75 mutations that name no test. Four needed hundreds of seeds: `admission-fence` (496), `scan-decided-wait` (591), `reshard-fence-wait` (634) and `reshard-forward-archived` (1080).
The 76 mutations that name a test were not run again at that commit.

## Lasting cuts

A quarter of the seeds cut one direction or one port until 25 s after the other faults (`LastingCut`). Their random calls also run longer, which found more than the cuts did.
Each figure counts the seeds of one intermediate commit, on a shared machine. A seed took about 2.7 CPU-seconds without a cut, and 4.4 with one.

| Seeds | Failures | Causes |
|---|---:|---|
| Over 1,000 without a cut | 0 | |
| 300, all cut | 31 | 18 by [a blocked client port](bugs/unreachable-client-port-blocks-writes.md); one by [repeated elections](bugs/deferred-registrations-cause-elections.md); 11 without a connected majority; one not analysed |
| About 2,500, all cut | 9 | Three by [a withdrawn route](bugs/withdrawn-route-of-stopped-view-is-unavailable.md); one by [a node that returned](bugs/partly-cut-node-returns.md); two each by the checker's models of [routes](bugs/route-model-restores-left-inactive-route.md) and [expiry](bugs/key-model-expires-hidden-write.md); one by saturation |
| About 2,500, a quarter cut | 2 | The rule of [memory refusals](exact-row-checker.md); [an erased correction](bugs/erasure-forgets-revoked-future-row.md) |

The first form of the rule was narrowed three times.

- If the other faults have shrunk `durable` to the cut node and restarted ones, no majority is current, as in `staggered-power-loss`. Such a seed checks no call. The cut node may then be excluded although it is a shard's only reader, which also stops its reads.
- Writes are not checked while a client port is blocked.
- Entries of 256 bytes with a lead of 255 ms saturated a hot shard, whose writes took 14 s with all its replicas connected. Only seeds with larger batches get a cut.
