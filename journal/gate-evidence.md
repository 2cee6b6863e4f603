# The gate passes only on evidence

## Problem

Independent tests of 0.4.0 reproduced 26 bugs of the gate. Most took something that was not recorded for something that had not happened: a grouping without a counterpart, a row without a time of writing, a source without a first write.
Others came from times with two meanings. A merge load's date was also the first write, and a declaration's end was also the snapshot.

## One meaning for each time

| Time | Moved only by |
|---|---|
| The snapshot | A load |
| The start of an event history | The first write, or a stated `since` whose period reaches it |
| The time that an input has reached | Its own checkpoints or advancing pushes |
| The end of a declaration | The operator. It has no lifetime. |

## When is an event of another generation not missed?

| Option | Verdict |
|---|---|
| If it was written before the target's snapshot | The former rule. Kafka rows have no time of writing, and an export need not hold what was written before it. |
| Save a commit time in each row | Replays must write equal bytes. |
| Only by its event time, or by a declaration | Chosen. Alone it would refuse a generation after each nightly load for as long as an abandoned one holds an event that has been retracted since. |
| Also if the other generation's last write precedes the target's snapshot or declaration | Added for that case. The registry knows that time exactly, so it needs no row. |

A declaration needs a time of writing too. By event time it would waive every later retraction of an earlier event, and without any rule it could not end a refusal.
Created times and record timestamps serve where they exist. For records that offsets order, the declaration saves the other generation's checkpointed offsets.

## Which groupings are compared?

Giving every grouping the refusals of the first was rejected, because the first may have a much shorter retention than the others' windows. It stands in only where the other generation has no grouping of the same entities.
Pairing by entities instead of by name also lets reordered groupings be compared key by key.

## The oracle

`EventGateOracleTest` runs two generations on a simulated cluster, with five kinds of second generation and one without common entities, three kinds of producer, late events, retractions, both kinds of load, and retirement.
Each event's amount is one bit, so a sum names the events of a window. A promotion that passes must serve all live events. For a target that has them all, and for a third of the others, the test runs the printed remedy and then demands a pass.

It fails at its first seed on the former code. It passes 100 seeds of 12 steps now, and CI runs 45. Its two failures since were its own: it declared that all producers write both generations, and then wrote one, or sent a change that one of them ignores.
It has no corrections of values, which the gate does not compare, and no outages, which `PushActivityTest` covers.

`EventCoverageOracleTest` does the same for watermarks, without a cluster. It keeps the hours whose events are saved, under five kinds of producer, three values of `max_lag`, and loads in any order.
No missing hour may be covered, and once the holes are loaded the history must be complete and current. Its three failures after the fixes were its own: two about the rounding of times, and one that expected a topic to date the history by itself.
