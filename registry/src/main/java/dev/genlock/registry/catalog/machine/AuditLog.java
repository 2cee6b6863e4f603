package dev.genlock.registry.catalog.machine;

import static dev.genlock.protocol.admin.HistoryReply.NODE_FAILED;
import static dev.genlock.protocol.admin.HistoryReply.NODE_RETURNED;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.registry.catalog.state.Messages;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** The most recent changes, bounded in entries and in the names that they list. */
final class AuditLog {
  static final int MAX_ENTRY_COUNT = 10_000;
  private static final int MAX_SUBJECT_COUNT = 200_000;
  private static final int DEFAULT_LIMIT = 100;

  private static final Pattern NAME_SEPARATOR = Pattern.compile("[^\\w@.-]+");

  /** These entries have their own limits, so that an unstable node evicts no caller's change. */
  private static final Set<String> LIVENESS_ACTIONS = Set.of(NODE_FAILED, NODE_RETURNED);

  private final ArrayDeque<HistoryReply.Entry> entries = new ArrayDeque<>();
  private final Quota changeQuota = new Quota(MAX_ENTRY_COUNT, MAX_SUBJECT_COUNT);
  private final Quota livenessQuota = new Quota(MAX_ENTRY_COUNT / 10, MAX_SUBJECT_COUNT / 10);

  private static final class Quota {
    private int freeEntryCount;
    private int freeSubjectCount;

    Quota(int entryCount, int subjectCount) {
      freeEntryCount = entryCount;
      freeSubjectCount = subjectCount;
    }
  }

  void add(HistoryReply.Entry entry) {
    entries.addLast(entry);
    Quota quota = getQuota(entry);
    quota.freeEntryCount--;
    quota.freeSubjectCount -= entry.subjects().size();
    Iterator<HistoryReply.Entry> oldestFirst = entries.iterator();
    while (quota.freeEntryCount < 0 || quota.freeSubjectCount < 0) {
      HistoryReply.Entry oldest = oldestFirst.next();
      if (getQuota(oldest) == quota) {
        oldestFirst.remove();
        quota.freeEntryCount++;
        quota.freeSubjectCount += oldest.subjects().size();
      }
    }
  }

  void addLivenessChange(List<String> nodeIds, boolean live, long epoch, Instant time) {
    String action = live ? NODE_RETURNED : NODE_FAILED;
    add(
        new HistoryReply.Entry(
            epoch,
            time,
            HistoryReply.REGISTRY_CALLER,
            action,
            Messages.formatList(nodeIds),
            nodeIds,
            null,
            null));
  }

  private Quota getQuota(HistoryReply.Entry entry) {
    return LIVENESS_ACTIONS.contains(entry.action()) ? livenessQuota : changeQuota;
  }

  List<HistoryReply.Entry> listNodeFailures(Instant time) {
    return entries.reversed().stream()
        .takeWhile(entry -> entry.time().isAfter(time))
        .filter(entry -> entry.action().equals(NODE_FAILED))
        .toList();
  }

  List<HistoryReply.Entry> getEntries() {
    return List.copyOf(entries);
  }

  HistoryReply findEntries(AdminRequest.GetHistory request) {
    if (request.limit() < 0) {
      throw GenlockException.invalidArgument(
          "limit is " + request.limit() + "; expected a positive number");
    }
    String subject = request.subject();
    return new HistoryReply(
        entries.reversed().stream()
            .filter(
                entry ->
                    subject == null
                        || entry.subjects().stream()
                            .anyMatch(name -> matchesSubject(name, subject)))
            .limit(request.limit() == 0 ? DEFAULT_LIMIT : request.limit())
            .map(
                entry ->
                    new HistoryReply.Entry(
                        entry.epoch(),
                        entry.time(),
                        entry.caller(),
                        entry.action(),
                        subject == null ? entry.summary() : formatSummary(entry, subject),
                        entry.subjects(),
                        null,
                        entry.subjectKinds()))
            .toList());
  }

  private static boolean matchesSubject(String name, String subject) {
    return name.startsWith(subject)
        && (name.length() == subject.length() || name.charAt(subject.length()) == '@');
  }

  /** Starts with the part that concerns {@code subject}, if the abbreviated summary omits it. */
  private static String formatSummary(HistoryReply.Entry entry, String subject) {
    List<String> listedNames = List.of(NAME_SEPARATOR.split(entry.summary(), -1));
    List<String> names = entry.subjects();
    List<Integer> manifestIndexes = entry.manifestIndexes();
    List<String> omittedParts = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      if (matchesSubject(name, subject) && !listedNames.contains(name)) {
        int manifestIndex = manifestIndexes == null ? -1 : manifestIndexes.get(index);
        omittedParts.add(manifestIndex < 0 ? name : name + "=" + names.get(manifestIndex));
      }
    }
    return omittedParts.isEmpty() || names.size() == 1
        ? entry.summary()
        : Messages.formatList(omittedParts) + " as part of: " + entry.summary();
  }
}
