package dev.genlock.registry.catalog.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.registry.catalog.continuity.Baseline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the registry knows of the data versions of one source name, beyond the image.
 *
 * @param lastNumber the highest number of a sealed version
 * @param versions the served and archived versions of the unretired generations. A version 0 that
 *     was never replaced has no record.
 * @param pending the change in progress, if any
 * @param results the last changes that ended, for their callers
 * @param rollbackIds the last rollbacks, whose results outlast those of later loads. A rollback
 *     that is repeated under its key looks its result up.
 */
public record DataHistory(
    int lastNumber,
    List<Version> versions,
    @Nullable DataChange pending,
    List<DataChangeReply> results,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> rollbackIds) {
  public static final DataHistory EMPTY = new DataHistory(0, List.of(), null, List.of());

  private static final int MAX_RESULT_COUNT = 16;

  /** Earlier releases stored no {@code rollbackIds}. */
  public DataHistory {
    rollbackIds = rollbackIds == null ? List.of() : rollbackIds;
  }

  public DataHistory(
      int lastNumber,
      List<Version> versions,
      @Nullable DataChange pending,
      List<DataChangeReply> results) {
    this(lastNumber, versions, pending, results, List.of());
  }

  /**
   * One data version of one source generation.
   *
   * @param replacedNumber the version that was served when its load was sealed
   * @param load null for version 0
   * @param archive null until a later version is sealed
   */
  public record Version(
      int sourceId,
      int number,
      int replacedNumber,
      DataChange.@Nullable Load load,
      @Nullable Archive archive) {

    public Version withArchive(@Nullable Archive newArchive) {
      return new Version(sourceId, number, replacedNumber, load, newArchive);
    }
  }

  /**
   * A version at {@code timeMicros}, when the one that replaces it was sealed.
   *
   * @param byteCount its keys and records, with derived columns; null if release 0.2.0 archived it
   */
  public record Archive(
      long timeMicros,
      long rowCount,
      Baseline baseline,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long byteCount) {}

  /** Returns the record of a version, or an empty one if there is none. */
  public Version getVersion(int sourceId, int number) {
    return versions.stream()
        .filter(version -> version.sourceId() == sourceId && version.number() == number)
        .findFirst()
        .orElseGet(() -> new Version(sourceId, number, 0, null, null));
  }

  /** Adds or replaces a record. */
  public DataHistory withVersion(Version version) {
    List<Version> all = new ArrayList<>(versions);
    all.removeIf(old -> old.sourceId() == version.sourceId() && old.number() == version.number());
    all.add(version);
    return new DataHistory(
        Math.max(lastNumber, version.number()), List.copyOf(all), pending, results, rollbackIds);
  }

  public DataHistory withoutVersions(Predicate<Version> isRemoved) {
    return new DataHistory(
        lastNumber,
        versions.stream().filter(isRemoved.negate()).toList(),
        pending,
        results,
        rollbackIds);
  }

  public DataHistory withPending(DataChange change) {
    return new DataHistory(lastNumber, versions, change, results, rollbackIds);
  }

  /** Ends the pending change. */
  public DataHistory withResult(DataChangeReply result) {
    List<Integer> ids =
        pending == null || pending.load() != null
            ? rollbackIds
            : Stream.concat(Stream.of(result.changeId()), rollbackIds.stream())
                .limit(MAX_RESULT_COUNT)
                .toList();
    List<DataChangeReply> kept = new ArrayList<>(List.of(result));
    for (DataChangeReply earlier : results) {
      if (kept.size() < MAX_RESULT_COUNT || ids.contains(earlier.changeId())) {
        kept.add(earlier);
      }
    }
    return new DataHistory(lastNumber, versions, null, List.copyOf(kept), ids);
  }
}
