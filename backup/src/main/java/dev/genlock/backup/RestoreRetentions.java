package dev.genlock.backup;

import dev.genlock.core.definition.Durations;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides the retentions of a restore. The old cluster may have lengthened one after the backup, so
 * the backup's retention may remove rows only if the operator has stated it.
 */
final class RestoreRetentions {
  private final BackupIndex index;
  private final Map<Integer, SourceGeneration> sources;
  private final Map<String, String> statedRetentions;

  /** By source id, the time of the oldest row that had not expired when the backup began. */
  private final Map<Integer, Long> oldestRowMicros = new ConcurrentHashMap<>();

  /**
   * {@code statedRetentions} maps each source name or {@code NAME@N} to the durations of {@code
   * --retention}.
   */
  RestoreRetentions(
      BackupIndex index,
      Map<Integer, SourceGeneration> sources,
      Map<String, String> statedRetentions) {
    this.index = index;
    this.sources = sources;
    this.statedRetentions = statedRetentions;
  }

  /** Returns the confirmed retentions by {@code source@N}. The registry shortens none. */
  Map<String, AdminRequest.RetentionChange> listChanges() {
    Set<String> unknownNames = new TreeSet<>(statedRetentions.keySet());
    Map<String, AdminRequest.RetentionChange> changes = new HashMap<>();
    for (SourceGeneration source : sources.values()) {
      SourceDefinition definition = source.definition();
      unknownNames.remove(definition.name());
      unknownNames.remove(formatName(source));
      String text = findStatedRetention(source);
      if (isConfirmed(source)) {
        changes.put(
            formatName(source),
            new AdminRequest.RetentionChange(
                text == null ? definition.retention() : Durations.parse(text), getEndMicros()));
      }
    }
    if (!unknownNames.isEmpty()) {
      throw GenlockException.invalidArgument(
          "--retention names sources that the backup does not have: " + unknownNames);
    }
    return changes;
  }

  /** Returns {@link AdminRequest.BeginRestore#expiryMicros}. */
  Map<String, Long> listExpiryTimes() {
    List<Integer> resumedIds = Objects.requireNonNullElse(index.resumedSourceIds(), List.of());
    return sources.values().stream()
        .filter(source -> source.definition().retention() != null)
        .filter(source -> source.expiryPausedAtMicros() == null || resumedIds.contains(source.id()))
        .collect(Collectors.toMap(RestoreRetentions::formatName, _ -> getEndMicros()));
  }

  private long getEndMicros() {
    return Timestamps.toMicros(Objects.requireNonNullElse(index.endTime(), index.time()));
  }

  /** Returns the row count of {@code block}. Thread-safe. */
  int recordRows(int sourceId, byte[] block) {
    int rowCount = 0;
    long floorMicros =
        Objects.requireNonNull(sources.get(sourceId))
            .getRetentionFloorMicros(Timestamps.toMicros(index.time()));
    long oldestMicros = getOldestMicros(sourceId);
    for (RowBlockReader row = new RowBlockReader(block); row.next(); rowCount++) {
      long rowMicros = RowTrailer.getExpiryMicros(block, row.getRowOffset(), row.getRowLength());
      if (rowMicros >= floorMicros) {
        oldestMicros = Math.min(oldestMicros, rowMicros);
      }
    }
    oldestRowMicros.merge(sourceId, oldestMicros, Math::min);
    return rowCount;
  }

  /**
   * Refuses if a retention that is not stated expires rows between the backup and {@code
   * untilMicros}.
   */
  void checkExpiry(long untilMicros) {
    Map<String, String> optionsByName = new TreeMap<>();
    for (SourceGeneration source : listUnconfirmedSources()) {
      String name = hasCommonRetention(source) ? source.definition().name() : formatName(source);
      if (getOldestMicros(source.id()) < source.getRetentionFloorMicros(untilMicros)) {
        optionsByName.put(
            name, "--retention " + name + "=" + Durations.format(source.definition().retention()));
      }
    }
    if (!optionsByName.isEmpty()) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          ("rows of %s have expired since the backup or are about to, unless the retention was lengthened after it."
                  + " State the last retention that each source had, or never; if none changed, add: %s")
              .formatted(
                  String.join(", ", optionsByName.keySet()),
                  String.join(" ", optionsByName.values())));
    }
  }

  /** Returns a warning for each retention that is not confirmed. */
  List<String> listExpiryWarnings() {
    return listUnconfirmedSources().stream()
        .map(
            source ->
                "%s has the backup's retention of %s; its rows do not expire until you have applied its current definition, and then loaded a snapshot or declared it complete"
                    .formatted(
                        formatName(source), Durations.format(source.definition().retention())))
        .toList();
  }

  /** Returns the sources whose retention may be outdated. */
  private List<SourceGeneration> listUnconfirmedSources() {
    return sources.values().stream()
        .filter(source -> !isConfirmed(source) && source.definition().retention() != null)
        .toList();
  }

  /** A salvage has the last retentions. */
  private boolean isConfirmed(SourceGeneration source) {
    return findStatedRetention(source) != null
        || (Objects.requireNonNullElse(index.salvaged(), false)
            && source.expiryPausedAtMicros() == null);
  }

  private @Nullable String findStatedRetention(SourceGeneration source) {
    String name = source.definition().name();
    if (statedRetentions.containsKey(name) && !hasCommonRetention(source)) {
      throw GenlockException.invalidArgument(
          "the generations of %s have different retentions; state each one, as in --retention %s=%s"
              .formatted(
                  name, formatName(source), Durations.format(source.definition().retention())));
    }
    return statedRetentions.getOrDefault(formatName(source), statedRetentions.get(name));
  }

  private boolean hasCommonRetention(SourceGeneration source) {
    SourceDefinition definition = source.definition();
    return sources.values().stream()
        .map(SourceGeneration::definition)
        .filter(other -> other.name().equals(definition.name()))
        .allMatch(other -> Objects.equals(other.retention(), definition.retention()));
  }

  private static String formatName(SourceGeneration source) {
    return source.definition().name() + "@" + source.number();
  }

  /** Writers replay the rows from the backup's time on, so those count too. */
  private long getOldestMicros(int sourceId) {
    return oldestRowMicros.getOrDefault(sourceId, Timestamps.toMicros(index.time()));
  }
}
