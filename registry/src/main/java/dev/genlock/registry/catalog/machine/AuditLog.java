package dev.genlock.registry.catalog.machine;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.HistoryReply;
import java.util.ArrayDeque;
import java.util.List;

/** The most recent changes, bounded in entries and in the names that they list. */
final class AuditLog {
  static final int MAX_ENTRY_COUNT = 10_000;
  private static final int MAX_SUBJECT_COUNT = 200_000;
  private static final int DEFAULT_LIMIT = 100;

  private final ArrayDeque<HistoryReply.Entry> entries = new ArrayDeque<>();
  private int subjectCount;

  void add(HistoryReply.Entry entry) {
    entries.addLast(entry);
    subjectCount += entry.subjects().size();
    while (entries.size() > MAX_ENTRY_COUNT || subjectCount > MAX_SUBJECT_COUNT) {
      subjectCount -= entries.removeFirst().subjects().size();
    }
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
    String prefix = subject + "@";
    return new HistoryReply(
        entries.reversed().stream()
            .filter(
                entry ->
                    subject == null
                        || entry.subjects().stream()
                            .anyMatch(name -> name.equals(subject) || name.startsWith(prefix)))
            .limit(request.limit() == 0 ? DEFAULT_LIMIT : request.limit())
            .toList());
  }
}
