# An independent test of windowed aggregates

## Method

A brute-force model in Python, which shares no code with the product, checked local clusters of 1 to 6 store nodes.
Its source had four groupings, one of them composite and one with a retention of 40 s, and 17 to 20 features for each window.
It mixed duplicates, corrections, retractions and moved events from HTTP, Python, three file formats and Kafka with replace loads, rollbacks, erasures and new windows.
Meanwhile nodes were killed or paused, and keyspaces were resharded or delayed. Killing all nodes stood in for a power loss, so no unsynced write was lost.

No value differed after an acknowledged change. A read during an erasure can see the id nulled in only some events, which the model had not expected and the manual now states.

## A retraction with a null key

The retraction cannot reach that grouping, and the event goes on counting there.

| Option | Outcome |
|---|---|
| Read the keys from the stored event | Not built. A retraction may precede its event, and a repeated write finds only a tombstone. |
| Refuse it in a file, unless the row repeats a value | Built and dropped. A DataFrame or an Avro record cannot tell an omitted key from a null one either, and a default value looks like a repeated one. |
| Refuse it in every write | Chosen. An event without the key is retracted with a key that no event has, which costs one tombstone. |

## The gate

It now checks the windows that the new routes read. A deployment that already reads the generation passes it again only for a longer window, so an ordinary promotion during a gap stays possible.

## A missed retraction passed the gate

A new source generation was loaded, and a producer then sent the old one a retraction or a late event. The new one was promoted with a wrong count.
The comparison dated a change by its event time, which for these precedes the load, so it was exempt. An event's change is now dated by its created time if that is later.

## A moved event tied with its retraction

A later grouping identifies an event without its first key. A Kafka producer that changes that key therefore sends two versions of one row through two partitions.
Under `tie_order: timestamp`, equal timestamps leave the order to unrelated offsets: 4 of 8 moved events were missing from their zone. Under `created_time` none was.
Adding the first key to the identity would end the tie, but an erasure would then have to rewrite row keys.
No order of the tied rows is right: an event must lose to its own retraction and beat that of another first key.
Refusing `timestamp` for several groupings would also stop sources that never retract, and leave no way to read a backlog without `_created_time`.
The node therefore stops at a retraction that a timestamp orders, until the operator states that such timestamps do not tie. Nothing checks that statement.
