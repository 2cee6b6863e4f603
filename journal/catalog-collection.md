# Collecting manifests, and backing up a large catalog

## Problem

Manifests and the shards of retired sources were never removed. A backup sent the catalog as one message and restored it as one log entry, so about 4,000 manifests of 500 features made every backup fail for good.

## Which manifests go

| Option | Result |
|---|---|
| All that no deployment admits | Breaks a pipeline that creates a manifest and admits it after `gc` has run, and every rollback to a revoked manifest. |
| Only those whose generations are retired | Keeps every experiment on long-lived views, which was the reported case. |
| Those older than the rollback window that are in no route and no remembered promotion | Chosen. A manifest's file registers it again. |

The cost showed in the random command test, which promoted five manifests by id over months of simulated time. With one seed no rollback succeeded any more, because `gc` had removed them. The test now imports a
removed manifest's file first, as the command line does. Importing also renews the manifest's age, or `gc` could remove it between the import and the promotion.

## Keyspaces

A keyspace goes in the same epoch as its rosters, without a fence time: it has no source, so no write can make a node's remaining rows outdated. Keyspace and shard ids were the highest existing id plus one, which
would now reuse them. Both have a high-water mark.

## Backups

Collection alone does not lift the limit, because new manifests must stay. The file format is unchanged, so older backups need no migration. The leader keeps the encoded catalog and serves it in parts of 4 MiB.
A restore logs the parts one by one and installs them with the last. Keeping the parts only on the leader was not an option, because every registry node applies that last command.
