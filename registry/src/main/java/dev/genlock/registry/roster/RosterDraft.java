package dev.genlock.registry.roster;

import dev.genlock.core.image.Roster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A roster under change. {@link #build} sorts the members and raises the version. */
public final class RosterDraft {
  private final Roster original;
  final List<Roster.Voter> voters;
  final List<String> durable;
  final List<Roster.Departing> departing;
  long forcedRecoveryEpoch;
  Roster.@Nullable RecoveryStart recoveryStart;
  final List<Roster.Reader> delayedReaders;
  private final List<Roster.Reader> readers;
  private long term;
  private String primary;
  private boolean recovering;
  private Roster.Target target;

  RosterDraft(Roster roster) {
    original = roster;
    voters = new ArrayList<>(roster.voters());
    durable = new ArrayList<>(roster.durable());
    departing = new ArrayList<>(roster.departing());
    readers = new ArrayList<>(roster.readers());
    term = roster.term();
    primary = roster.primary();
    recovering = roster.recovering();
    target = roster.target();
    forcedRecoveryEpoch = roster.forcedRecoveryEpoch();
    recoveryStart = roster.recoveryStart();
    delayedReaders = new ArrayList<>(roster.listDelayedReaders());
  }

  /** Returns the next version of {@code roster}, with another target. */
  public static Roster replaceTarget(Roster roster, Roster.Target target) {
    RosterDraft draft = new RosterDraft(roster);
    draft.target = target;
    return draft.build();
  }

  /**
   * Returns {@code roster} without {@code removed}, and with those of {@code added} that are its
   * delayed replicas.
   */
  public static Roster editDelayedReaders(
      Roster roster, List<Roster.Reader> removed, List<Roster.Reader> added) {
    RosterDraft draft = new RosterDraft(roster);
    draft.delayedReaders.removeAll(removed);
    added.stream()
        .filter(process -> !roster.hasDelayedReader(process.nodeId()))
        .forEach(draft.delayedReaders::add);
    return draft.buildIfChanged();
  }

  /** Replaces the readers. Those that are removed become departing as of {@code epoch}. */
  void setReaders(List<Roster.Reader> newReaders, long epoch) {
    Set<Roster.Reader> keptReaders = new HashSet<>(newReaders);
    for (Roster.Reader reader : readers) {
      if (!keptReaders.contains(reader)) {
        departing.add(new Roster.Departing(reader.nodeId(), reader.incarnation(), epoch));
      }
    }
    departing.removeIf(
        member -> keptReaders.contains(new Roster.Reader(member.nodeId(), member.incarnation())));
    readers.clear();
    readers.addAll(newReaders);
  }

  void startTerm(String newPrimary, boolean newRecovering) {
    term = original.term() + 1;
    primary = newPrimary;
    recovering = newRecovering;
  }

  Roster build() {
    return buildVersion(original.version() + 1);
  }

  /** Returns the original roster if nothing has changed. */
  Roster buildIfChanged() {
    return buildVersion(original.version()).equals(original) ? original : build();
  }

  private Roster buildVersion(long version) {
    return new Roster(
        original.shardId(),
        original.keyspaceId(),
        version,
        term,
        primary,
        recovering,
        voters.stream().sorted(Comparator.comparing(Roster.Voter::nodeId)).toList(),
        durable.stream().sorted().toList(),
        readers,
        departing,
        target,
        forcedRecoveryEpoch,
        original.isDelayed()
            ? delayedReaders.stream().filter(this::isDelayedReplica).toList()
            : null,
        recoveryStart);
  }

  private boolean isDelayedReplica(Roster.Reader process) {
    return target.hasCache(process.nodeId())
        && voters.stream().noneMatch(voter -> voter.nodeId().equals(process.nodeId()));
  }
}
