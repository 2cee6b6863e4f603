package dev.genlock.registry.catalog.tables;

import static dev.genlock.protocol.admin.HistoryReply.NODE_FAILED;
import static dev.genlock.protocol.admin.HistoryReply.NODE_RETURNED;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.registry.catalog.state.Messages;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The most recent changes, bounded in entries and in the names that they list.
 *
 * @param entries by an index that rises with their time
 */
public record AuditLog(
    PSortedMap<Long, HistoryReply.Entry> entries, Usage changeUsage, Usage livenessUsage) {
  static final AuditLog EMPTY = new AuditLog(TreePMap.empty(), new Usage(0, 0), new Usage(0, 0));
  static final int MAX_ENTRY_COUNT = 10_000;
  private static final int MAX_SUBJECT_COUNT = 200_000;
  private static final int DEFAULT_LIMIT = 100;

  private static final Pattern NAME_SEPARATOR = Pattern.compile("[^\\w@.-]+");

  /** These entries have their own limits, so that an unstable node evicts no caller's change. */
  private static final Set<String> LIVENESS_ACTIONS = Set.of(NODE_FAILED, NODE_RETURNED);

  /** The size of the entries of one kind. */
  public record Usage(int entryCount, int subjectCount) {
    Usage plusEntry(HistoryReply.Entry entry, int sign) {
      return new Usage(entryCount + sign, subjectCount + sign * entry.subjects().size());
    }
  }

  /** Adds the entries, and removes the oldest of their kinds beyond the bounds. */
  public AuditLog withEntries(List<HistoryReply.Entry> added) {
    AuditLog log = this;
    for (HistoryReply.Entry entry : added) {
      log = log.withEntry(entry);
    }
    return log;
  }

  private AuditLog withEntry(HistoryReply.Entry entry) {
    boolean isLiveness = LIVENESS_ACTIONS.contains(entry.action());
    int divisor = isLiveness ? 10 : 1;
    Usage usage = (isLiveness ? livenessUsage : changeUsage).plusEntry(entry, 1);
    PSortedMap<Long, HistoryReply.Entry> newEntries =
        entries.plus(entries.isEmpty() ? 0 : entries.lastKey() + 1, entry);
    Iterator<Map.Entry<Long, HistoryReply.Entry>> oldestFirst = newEntries.entrySet().iterator();
    while (usage.entryCount > MAX_ENTRY_COUNT / divisor
        || usage.subjectCount > MAX_SUBJECT_COUNT / divisor) {
      Map.Entry<Long, HistoryReply.Entry> oldest = oldestFirst.next();
      if (LIVENESS_ACTIONS.contains(oldest.getValue().action()) == isLiveness) {
        newEntries = newEntries.minus(oldest.getKey());
        usage = usage.plusEntry(oldest.getValue(), -1);
      }
    }
    return isLiveness
        ? new AuditLog(newEntries, changeUsage, usage)
        : new AuditLog(newEntries, usage, livenessUsage);
  }

  AuditLog withLivenessChange(List<String> nodeIds, boolean live, long epoch, Instant time) {
    String action = live ? NODE_RETURNED : NODE_FAILED;
    return withEntry(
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

  /** Returns the failures and returns of store nodes that follow {@code time} or {@code epoch}. */
  public List<HistoryReply.Entry> listLivenessChanges(Instant time, long epoch) {
    return entries.descendingMap().values().stream()
        .takeWhile(entry -> entry.time().isAfter(time) || entry.epoch() > epoch)
        .filter(entry -> LIVENESS_ACTIONS.contains(entry.action()))
        .toList();
  }

  /** Returns the entries of {@code action} for {@code subject} that follow {@code time}. */
  public Stream<HistoryReply.Entry> streamRecentEntries(
      String action, String subject, Instant time) {
    return entries.descendingMap().values().stream()
        .takeWhile(entry -> entry.time().isAfter(time))
        .filter(entry -> entry.action().equals(action) && entry.subjects().contains(subject));
  }

  public List<HistoryReply.Entry> getEntries() {
    return List.copyOf(entries.values());
  }

  public HistoryReply findEntries(AdminRequest.GetHistory request) {
    if (request.limit() < 0) {
      throw GenlockException.invalidArgument(
          "limit is " + request.limit() + "; expected a positive number");
    }
    String subject = request.subject();
    return new HistoryReply(
        entries.descendingMap().values().stream()
            .filter(
                entry ->
                    subject == null
                        || entry.subjects().stream()
                            .anyMatch(name -> matchesSubject(name, subject)))
            .limit(request.limit() == 0 ? DEFAULT_LIMIT : request.limit())
            .map(
                entry ->
                    entry
                        .with()
                        .summary(subject == null ? entry.summary() : formatSummary(entry, subject))
                        .manifestIndexes(null)
                        .build())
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
