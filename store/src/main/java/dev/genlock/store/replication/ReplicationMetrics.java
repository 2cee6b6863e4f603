package dev.genlock.store.replication;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** Counts the events of replication. */
public final class ReplicationMetrics {
  final Counter commits;
  final Counter primaryTerms;
  final Counter coldRecoveries;
  final Counter snapshots;
  final Counter archiveRepairs;
  final Counter truncations;
  final Counter commitQueries;
  final Counter witnessedReads;
  final Counter unconfirmedDecisions;
  final Counter scheduledCommits;
  final Counter replicationSeconds;
  final Counter lateSchedules;
  final Counter lateScheduleSeconds;
  final Counter postponements;
  final Counter promises;
  final Counter rosterProposals;
  final Counter checkpoints;
  final Counter publications;
  final Counter publishedBytes;
  final Counter forwardedBytes;
  final Counter sourceCopies;
  final Counter appliedRows;

  public ReplicationMetrics(MeterRegistry registry) {
    commits = registry.counter("genlock.store.commits");
    primaryTerms = registry.counter("genlock.store.primary.terms");
    coldRecoveries = registry.counter("genlock.store.cold.recoveries");
    snapshots = registry.counter("genlock.store.snapshots.installed");
    archiveRepairs = registry.counter("genlock.store.archives.repaired");
    truncations = registry.counter("genlock.store.log.truncations");
    commitQueries = registry.counter("genlock.store.commit.queries");
    witnessedReads = registry.counter("genlock.store.witnessed.reads");
    unconfirmedDecisions = registry.counter("genlock.store.unconfirmed.decisions");
    scheduledCommits = registry.counter("genlock.store.scheduled.commits");
    replicationSeconds = registry.counter("genlock.store.scheduled.replication.seconds");
    lateSchedules = registry.counter("genlock.store.late.schedules");
    lateScheduleSeconds = registry.counter("genlock.store.late.schedule.seconds");
    postponements = registry.counter("genlock.store.postponements");
    promises = registry.counter("genlock.store.witness.promises");
    rosterProposals = registry.counter("genlock.store.roster.proposals");
    checkpoints = registry.counter("genlock.store.checkpoints");
    publications = registry.counter("genlock.store.publications");
    publishedBytes = registry.counter("genlock.store.published.bytes");
    forwardedBytes = registry.counter("genlock.store.forwarded.bytes");
    sourceCopies = registry.counter("genlock.store.source.copies");
    appliedRows = registry.counter("genlock.store.applied.rows");
  }
}
