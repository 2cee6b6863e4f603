# Kafka order across writers

## Problem

Eleven reports had one cause: a record was written although it could not be compared with the stored row. The row came from another partition, another tie order, a truncated log or release 0.3.0,
and only one writer's resume state knew that. Two new histories in `IngestModelTest` failed in 6 of their 7 variants before the change, five of them at the first seed.

The order of rows must stay total, so none of this may enter `RowPosition.compare`.

## Records without a value

| Option | Verdict |
|---|---|
| Look up a row after its write was superseded | It misses a delete that is read after the later row of another partition: that delete wins, so nothing is superseded. Kept only for rows. |
| Let the primary refuse the pair, as for partition tags | Atomic, but every write needs the two `--accept` options, and the tombstones of 0.4.0 do not say whether their record had a value. |
| **Defer the record, wait for earlier writes, look up, then write** | Chosen. One check serves both reading orders. |

Later records of a deferred key are deferred too. Otherwise they would overtake it, and hide the row that it contradicts.

A wrong guess: that offsets are comparable if the source has one partition. A node does not learn of a second topic that starts later, and the model found a needless stop at seed 525.
Now a row with a later timestamp counts as earlier only if it has a lower offset and the partition has had a timestamp that late.

What remains: two nodes can write the two records within one lookup of each other. A third record of the key can also hide the contradiction, if three partitions are read out of order.

## A change of the order

| Option | Verdict |
|---|---|
| Refuse a replay below the offsets of the change | A new writer is the remedy for a loss, so it would need an override. Of two live nodes, one is always behind. |
| Give the records below those offsets their former position | The offsets would have to be those of each writer's watermark, which the registry cannot read. |
| **Skip a record that the stored row superseded under the earlier order** | Chosen. The last record is written again with its new tie value, so a replay ends with the bytes of one clean pass. |

The same rule serves the rows of 0.3.0, by their created time.

A row that was saved under `offset` has no timestamp, so it has no order against the backlog of a second topic. That topic's node stops at such a tie, until the first topic is read again.

## Truncation

The first version stopped the node and asked for `tie_order: timestamp`. That made one unclean election an outage of the stream.
A partition's records are ordered by leader epoch and then by offset, so the epoch is now the tie value of the records after a truncation. Earlier rows keep their bytes.
