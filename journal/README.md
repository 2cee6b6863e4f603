# Journal

Each file records one design decision: the problem, the options with their measurements, and the choice. Figures are those of the time.
[bugs/](bugs) has a file for each bug that was analysed on its own. [Known issues](../docs/known-issues.md) lists the open ones, some of which have a file of the same name.

## Design and method

- [Baseline](baseline.md)
- [How the benchmark generates and checks its load](benchmark-method.md)
- [Console refresh and outages](console-refresh.md)
- [Console](console.md)
- [What the fixes of 0.3.0 cost](cost-of-0.3.0.md)
- [What the new gate, row order and registry log cost](cost-of-the-0.4.0-redesigns.md)
- [Restarts and readiness](deployment.md)
- [The figures of release 0.4.0 on one machine](figures-of-0.4.0.md)
- [The initial design and its evidence](initial-design.md)
- [The launch script and the local cluster](launcher.md)
- [Packages, record copies and the quick tests of 0.4.0](module-split-and-record-copies.md)
- [Separating the product from its test tools](module-split.md)
- [The figures on one machine, and two reverts](one-machine-figures.md)
- [Roofline of a read and a write](roofline.md)
- [TLS, tokens and limits](security.md)
- [How the benchmark finds where the time goes](time-breakdown.md)
- [Setting up Valkey as the peer](valkey-peer.md)
- [Where the time of a dense read goes, on one machine](where-the-time-goes.md)
- [What the fixes of 0.4.1 cost](cost-of-0.4.1.md)
- [The upgrade to 0.4.1](upgrade-to-0.4.1.md)

## The registry

- [A year of use](a-year-of-use.md)
- [Collecting manifests, and backing up a large catalog](catalog-collection.md)
- [Bounding messages and the catalog](catalog-size.md)
- [The catalog's state machine](catalog.md)
- [Cluster version and wire negotiation](cluster-version.md)
- [Acknowledging an epoch instead of waiting out a lease](epoch-acknowledgement.md)
- [Reads without the registry: lease delegates](lease-delegates.md)
- [The registry logs outcomes](log-of-outcomes.md)
- [What the registry assumes about Ratis](ratis-assumptions.md)
- [A short reader lease beside the 3 s lease](reader-lease.md)
- [Making Ratis safe against lost and old disks](registry-consensus.md)
- [The registry on the write path](registry-off-the-write-path.md)
- [One handler for each administrative request](request-handlers.md)
- [Reporting a revocation without the registry](revocation.md)
- [Recovery after losing a majority of registry disks](salvage.md)
- [Slow commands and the leader's loop](slow-commands.md)
- [Testing the upgrade to 0.4.0](upgrade-fixtures.md)
- [One clock for each machine](one-clock-per-machine.md)

## Rollouts and the gate

- [Adding a column to a streamed source](added-columns.md)
- [A complete comparison of source generations](complete-comparison.md) (superseded)
- [Continuity of sources](continuity.md) (superseded)
- [Delivered positions per input](delivered-positions.md) (superseded)
- [Suspected bugs of the gate and the ingest node that did not reproduce](gate-leads.md)
- [Comparing source generations](generation-comparison.md)
- [A mass rollout that reads do not notice](mass-rollout.md)
- [One comparison of keys that the registry does not store](memoryless-comparison.md)
- [Watched promotions](promotion-watches.md)
- [Rates of missing values, and explanations](read-statistics.md)
- [What rollouts cost reads](rollout-cost.md)
- [What a rollout takes from the node loop](rollouts-and-the-node-loop.md)
- [Stated intervals instead of inferred continuity](stated-intervals.md)
- [The gate passes only on evidence](gate-evidence.md)
- [Bugs of the fence and of retries that stay open](open-limits-of-the-fence.md)

## Replication and scale

- [Background work that outlasted the simulator's liveness limit](background-pace.md)
- [The cost of caches on 48 nodes](cache-fan-out.md)
- [Caches on hundreds of nodes: images, joins and snapshots](cache-membership.md)
- [What release 0.1.0 served on many machines](capacity-of-0.1.0.md)
- [Forwarders and cells](cells.md)
- [Changing the cluster while it serves](cluster-changes.md)
- [Delayed replicas and today's caches on small machines](delayed-replicas-on-small-machines.md)
- [Delayed replicas](delayed-replicas.md)
- [Deciding that a store node has failed](failure-detection.md)
- [Latency under faults, restarts and overload](fault-latency.md)
- [A rolling restart at peak load](rolling-restart.md)
- [The run with 40M entities](full-size-data.md)
- [The main job with 40M entities, rollouts and the echo](full-size-rollouts.md)
- [Operations on real processes at ten times the size](operations-at-the-limit.md)
- [One policy for shard counts and caches](keyspace-layout.md)
- [The one-tenth model on real machines](one-tenth-model.md)
- [Overload of the network](overload.md)
- [Selecting the frame budget by the cost of a packet](packet-cost.md)
- [Placing voters and caches](placement.md)
- [Relay groups and the frame budget](relay-groups.md)
- [Replication: what the implementation decided](replication.md)
- [Resharding](resharding.md)
- [Scale-out on small machines](scale-out.md)
- [Scheduled visibility](scheduled-visibility.md)
- [Excluding a slow node](slow-nodes.md)
- [The run on 1,000 machines](thousand-machines.md)
- [Witnessed commits](witnessed-commit.md)
- [The warm-up, lost cells and a cut zone](warm-up-and-lost-cells.md)
- [The voters as the last readers of a delayed shard](voters-as-fallback.md)

## Storage

- [Archives on disk, and the purge after an erasure](archives-and-purges.md)
- [The speed of a backfill](backfill-speed.md)
- [Backup and restore](backup.md)
- [Bounding entries, and evaluating expressions off the protocol loop](bounded-entries.md)
- [A correction and the replay of future rows](correction-replays.md) (superseded)
- [Replace loads and rollbacks in the registry](data-changes.md)
- [Data versions as files](data-version-files.md)
- [Data versions in the shards](data-versions.md)
- [Log and checkpoints, not RocksDB](disk-format.md)
- [The erase command](erasure.md)
- [Admitting work by measured memory](memory-admission.md)
- [Repeated corrections](repeated-corrections.md) (superseded)
- [The restart of all nodes](restart-time.md)
- [The corrections of future rows that earlier releases stored](revoked-times.md)
- [One position for every row, and corrections as idempotent writes](row-position.md)
- [Removing keys from row tables](row-removal.md)
- [Off-heap row tables](row-tables.md)
- [Several shard loops, and what a node does with idle processors](shard-loops.md)
- [A load's rows are written once](staged-files.md)
- [Storing each value once](store-each-value-once.md)
- [Bytes per row, and a store's resident memory](store-memory.md)
- [Torn writes and failed syncs](torn-writes.md)
- [Tuning the write path](write-path.md)
- [A budget for each store's disk](disk-budget.md)
- [Large keys in table memory](large-keys-in-table-memory.md)

## Reads and clients

- [Hedging and silent nodes](client-hedging.md)
- [One overload controller in the client](client-overload.md)
- [CPU cost of a read in the client](client-read-cost.md)
- [Sharing CPUs between threads and processes](cpu-sharing.md)
- [A CPU for each read loop](read-loop-affinity.md)
- [Finding the time columns of a Feast write](feast-time-columns.md)
- [Stopping a gateway, and Armeria's defaults for connections](gateway-connections.md)
- [The cost of an HTTP read](gateway-reads.md)
- [Latency of gateway writes and debug reads](gateway-request-latency.md)
- [Gateway request handling](gateway-threads.md)
- [What the code assumes of gRPC and DuckDB](grpc-and-duckdb-assumptions.md)
- [Reads from Python](python-reads.md)
- [Batching reads, and stalls from the JIT](read-batching.md)
- [What limits dense capacity](read-capacity.md)
- [The cost of a vector in a read loop](read-loop-cost.md)
- [Tuning the read path](read-path.md)
- [Computing features on read](read-time-evaluation.md)
- [Which nodes a client reads from](reader-subsets.md)

## Features, training and history

- [One library for windowed aggregates](aggregate-library.md)
- [An independent test of windowed aggregates](aggregate-testing.md)
- [Events under load](event-capacity.md)
- [The cost of writing an event](event-writes.md)
- [Reads of aggregates under a stream of events](aggregate-reads.md)
- [Event sources in the catalog, and their watermarks](event-sources.md)
- [Events in the store](event-tables.md)
- [Bounding the cost of expressions](expression-cost.md)
- [Expression dialects](expression-dialects.md)
- [Feature logs, skew and drift](feature-logs.md)
- [The history node](history.md)
- [Request views](request-views.md)
- [The point-in-time join](training-join.md)
- [The speed of a training set](training-speed.md)
- [Evaluating transforms](transform-evaluation.md)
- [One conversion of values](value-conversion.md)
- [The history records the removals of expired rows](history-records-removals.md)

## Loading and streaming

- [Change streams](change-streams.md)
- [S3, Delta Lake and Iceberg](data-locations.md)
- [Reading files for a load](file-loading.md)
- [Accounting for every file and record](input-accounting.md)
- [Which files of a job's output are rows](job-output.md)
- [What the ingest node assumes about Kafka and the schema registry](kafka-assumptions.md)
- [Kafka ingestion](kafka-ingestion.md)
- [Ordering Kafka records with equal event times](kafka-ordering.md) (superseded)
- [A Kafka record's position is a function of the record](kafka-record-position.md)
- [Decoding Kafka records in parallel](kafka-speed.md)
- [The primary refuses a record of a second partition](partition-tags.md)
- [Value checks of loads, and last reads of features](value-checks.md)
- [Kafka order across writers](kafka-order-across-writers.md)

## Testing

- [Checks that independent reviewers found less strict](changed-checks-of-0.3.0.md)
- [Changed checks of release 0.4.0](changed-checks-of-0.4.0.md)
- [Checking replaced, corrected, expired and erased rows](data-checker.md)
- [The exact checker of rows](exact-row-checker.md)
- [Legal but extreme input](extreme-input.md)
- [The independent fault check of 0.4.0](fault-check-of-0.4.0.md)
- [An independent fault test of lease delegates, delayed replicas and shard loops](fault-test-of-delegates-and-delayed-replicas.md)
- [Fault testing on real processes](fault-testing.md)
- [Cluster bugs and bounds that stay as they are](open-cluster-bugs.md)
- [Real files against an independent computation](real-data-check.md)
- [An independent check of the log of outcomes](registry-fault-check.md)
- [The regression cases on release 0.4.0](regression-cases-of-0.4.0.md)
- [Simulation and the history checker](simulation.md)
- [Five simulator seeds that fail in 0.2.0](simulator-seeds-of-0.2.0.md)
- [Whether tests guard the branches on cluster version 3](version-branch-mutants.md)
- [Do the recorded logs guard every version branch?](version-branches.md)
- [Checks that release 0.4.1 changed](changed-checks-of-0.4.1.md)
- [Checks that 0.4.0 had weakened](restored-checks.md)
