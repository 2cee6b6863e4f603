package dev.genlock.client.read;

import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.row.RowLayout;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The row layouts that this process has computed. Computing one hashes its definition, which is
 * most of the cost of opening a reader, and a rollback returns to definitions that were open
 * before. Thread-safe.
 */
final class LayoutCache {
  private static final int MAX_ENTRY_COUNT = 4096;

  private record Entry(ViewDefinition definition, RowLayout layout) {}

  private static final Map<String, Entry> ENTRIES_BY_FINGERPRINT = new ConcurrentHashMap<>();

  private LayoutCache() {}

  /** The stated fingerprint is not trusted: the layout's tag always comes from the definition. */
  static RowLayout getLayout(AcceptedGeneration generation) {
    ViewDefinition definition = generation.definition();
    Entry entry = ENTRIES_BY_FINGERPRINT.get(generation.fingerprint());
    if (entry == null || !Objects.equals(entry.definition, definition)) {
      if (ENTRIES_BY_FINGERPRINT.size() >= MAX_ENTRY_COUNT) {
        ENTRIES_BY_FINGERPRINT.clear();
      }
      entry = new Entry(definition, RowLayout.of(definition));
      ENTRIES_BY_FINGERPRINT.put(generation.fingerprint(), entry);
    }
    return entry.layout;
  }
}
