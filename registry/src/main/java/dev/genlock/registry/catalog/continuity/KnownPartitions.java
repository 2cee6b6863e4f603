package dev.genlock.registry.catalog.continuity;

import dev.genlock.core.record.Copyable;
import dev.genlock.protocol.admin.LogTruncation;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The partitions whose records have reached one source generation. They let a Kafka writer check
 * that its records can be ordered against the stored rows, whichever writer saved those.
 *
 * @param names the first {@link #MAX_COUNT} that any session has checkpointed
 * @param migratedPositions the greatest position that releases before 0.4.0 had saved in each
 * @param offsetOrderedNames those that may have been read under {@code tie_order: offset}
 * @param truncations by name
 * @param predatesUpgrade whether a release before 0.4.1 created the generation. Its corrections may
 *     then be ordered at the end of their millisecond, like records.
 */
@Copyable
public record KnownPartitions(
    SortedSet<String> names,
    SortedMap<String, Long> migratedPositions,
    SortedSet<String> offsetOrderedNames,
    SortedMap<String, LogTruncation> truncations,
    boolean predatesUpgrade)
    implements KnownPartitionsBuilder.With {
  public static final KnownPartitions EMPTY = new KnownPartitions(new TreeSet<>(), new TreeMap<>());
  private static final int MAX_COUNT = 16_384;

  /** Release 0.4.0 stored only the first two components. */
  public KnownPartitions(
      SortedSet<String> names,
      SortedMap<String, Long> migratedPositions,
      @Nullable SortedSet<String> offsetOrderedNames,
      @Nullable SortedMap<String, LogTruncation> truncations,
      boolean predatesUpgrade) {
    this.predatesUpgrade = predatesUpgrade;
    this.names = names;
    this.migratedPositions = migratedPositions;
    this.offsetOrderedNames = Objects.requireNonNullElse(offsetOrderedNames, names);
    this.truncations = truncations == null ? new TreeMap<>() : truncations;
  }

  public KnownPartitions(SortedSet<String> names, SortedMap<String, Long> migratedPositions) {
    this(names, migratedPositions, null, null, false);
  }

  /** Returns these partitions after a checkpoint of {@code addedNames}. */
  public KnownPartitions addCheckpoint(
      Set<String> addedNames, boolean isOffsetOrder, Map<String, LogTruncation> addedTruncations) {
    SortedSet<String> allNames = addNames(names, addedNames);
    SortedMap<String, LogTruncation> allTruncations = new TreeMap<>(truncations);
    addedTruncations.forEach(
        (name, truncation) -> {
          if (allNames.contains(name)) {
            allTruncations.merge(name, truncation, LogTruncation::merge);
          }
        });
    KnownPartitions added =
        new KnownPartitions(
            allNames,
            migratedPositions,
            isOffsetOrder ? addNames(offsetOrderedNames, addedNames) : offsetOrderedNames,
            allTruncations,
            predatesUpgrade);
    return added.equals(this) ? this : added;
  }

  /** Returns the partitions of two generations together. */
  public KnownPartitions merge(KnownPartitions other) {
    KnownPartitions merged =
        new KnownPartitions(
            new TreeSet<>(names),
            new TreeMap<>(migratedPositions),
            new TreeSet<>(offsetOrderedNames),
            new TreeMap<>(truncations),
            predatesUpgrade || other.predatesUpgrade);
    merged.names.addAll(other.names);
    merged.offsetOrderedNames.addAll(other.offsetOrderedNames);
    other.migratedPositions.forEach(
        (name, position) -> merged.migratedPositions.merge(name, position, Math::max));
    other.truncations.forEach(
        (name, truncation) -> merged.truncations.merge(name, truncation, LogTruncation::merge));
    return merged;
  }

  private static SortedSet<String> addNames(SortedSet<String> known, Set<String> addedNames) {
    if (known.size() >= MAX_COUNT || known.containsAll(addedNames)) {
      return known;
    }
    SortedSet<String> all = new TreeSet<>(known);
    all.addAll(addedNames);
    return all;
  }
}
