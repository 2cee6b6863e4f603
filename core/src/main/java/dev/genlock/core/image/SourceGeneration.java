package dev.genlock.core.image;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.record.Copyable;
import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowTrailer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An unretired source generation. Retiring it removes it from the image, and shards drop its rows.
 *
 * @param id the table id, unique among all source and view generations and never reused
 * @param projectionIds older generations of this source that every write also feeds
 * @param writerTokens the newest fencing token of each named writer
 * @param dataVersions in the order in which they were staged
 * @param expiredBeforeMicros rows dated before this may have expired under an earlier retention, so
 *     such writes stay ignored; null if the retention was never lengthened
 * @param restoring true while a restore writes its rows
 * @param maxUntrackedTableId a data version up to this table id that has no record may have been
 *     undone; 0 if every undone version has a record
 * @param readableSinceMicros when its initial load or its restore ended, or when it was created if
 *     it needed neither; {@link #NOT_READABLE} until then. It is 0 if that preceded release 0.4.1.
 * @param expiryPausedAtMicros the end of the backup whose retention, which may be outdated, has yet
 *     to be confirmed; no row expires after it. Null otherwise.
 */
@Copyable
public record SourceGeneration(
    int id,
    int number,
    String fingerprint,
    SourceDefinition definition,
    int keyspaceId,
    List<Integer> projectionIds,
    Map<String, Long> writerTokens,
    List<DataVersion> dataVersions,
    @Nullable Long expiredBeforeMicros,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean restoring,
    int maxUntrackedTableId,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long readableSinceMicros,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long expiryPausedAtMicros)
    implements SourceGenerationBuilder.With {
  public static final long NOT_READABLE = Long.MAX_VALUE;

  /** Snapshots of format version 1 have no {@code dataVersions}. */
  public SourceGeneration {
    dataVersions =
        dataVersions == null ? List.of(DataVersion.createInitial(id)) : List.copyOf(dataVersions);
  }

  /** Creates a generation that has only its initial data version. */
  public SourceGeneration(
      int id,
      int number,
      String fingerprint,
      SourceDefinition definition,
      int keyspaceId,
      List<Integer> projectionIds,
      Map<String, Long> writerTokens) {
    this(
        id,
        number,
        fingerprint,
        definition,
        keyspaceId,
        projectionIds,
        writerTokens,
        List.of(DataVersion.createInitial(id)),
        null,
        false,
        0,
        0,
        null);
  }

  /** Returns the id of the first grouping of this event source, or else {@code id}. */
  public int getFirstGroupingId() {
    return id - definition.getGroupingIndex();
  }

  /** Returns the consecutive ids of the groupings of this event source, or else only {@code id}. */
  public List<Integer> listGroupingIds() {
    int firstId = getFirstGroupingId();
    return IntStream.range(firstId, firstId + definition.countGroupings()).boxed().toList();
  }

  /** Returns {@code max_lag}, or {@code Long.MAX_VALUE} for never. */
  public long getMaxLagMicros() {
    Duration maxLag = definition.maxLag();
    return maxLag == null ? Long.MAX_VALUE : TimeUnit.MICROSECONDS.convert(maxLag);
  }

  /**
   * Returns the longest normal pause between pushes: {@code max_lag}, or a longer {@code max_idle}.
   */
  public long getMaxPushPauseMicros() {
    return definition.isEventSource()
        ? Math.max(
            getMaxLagMicros(), TimeUnit.MICROSECONDS.convert(definition.requireEvents().maxIdle()))
        : getMaxLagMicros();
  }

  /** Returns the least {@code max_lag} of the generations that a write to this one updates. */
  public long computeFedMaxLagMicros(Map<Integer, SourceGeneration> sources) {
    return projectionIds.stream()
        .map(sources::get)
        .filter(Objects::nonNull)
        .mapToLong(SourceGeneration::getMaxLagMicros)
        .reduce(getMaxLagMicros(), Math::min);
  }

  /**
   * Returns the longest pause within one reported period of pushes. For events it is at most {@code
   * max_idle}, so that a period shows a stream and not several repairs.
   */
  public long computeMaxActivityPauseMicros(Map<Integer, SourceGeneration> sources) {
    long maxLagMicros = computeFedMaxLagMicros(sources);
    return definition.isEventSource()
        ? Math.min(
            maxLagMicros, TimeUnit.MICROSECONDS.convert(definition.requireEvents().maxIdle()))
        : maxLagMicros;
  }

  /** Returns the event time before which rows have expired, or {@code Long.MIN_VALUE}. */
  public long getRetentionFloorMicros(long nowMicros) {
    return definition.computeRetentionFloorMicros(
        expiryPausedAtMicros == null ? nowMicros : Math.min(nowMicros, expiryPausedAtMicros));
  }

  /** Returns the event time before which rows may have expired, under any retention. */
  public long computeExpiredBeforeMicros(long nowMicros) {
    long floorMicros = getRetentionFloorMicros(nowMicros);
    return expiredBeforeMicros == null ? floorMicros : Math.max(floorMicros, expiredBeforeMicros);
  }

  /**
   * Returns the event time before which a node that has a lease may discard saved and loaded rows.
   * It lags by the fence time, so these rows had expired before any change of the retention that
   * the node has yet to learn of.
   */
  public long getRemovalFloorMicros(long nowMicros) {
    return getRetentionFloorMicros(nowMicros - LeaseTimes.FENCE_NANOS / 1000);
  }

  /**
   * Throws LIMIT_EXCEEDED if {@code keyLength + rowLength} bytes, repeated for each of {@code
   * projectionIds}, may exceed one log entry. A projection is never longer than its row. A writer
   * checks all rows before it sends any, because each primary validates only its shard's rows.
   */
  public void checkRowSize(int keyLength, int rowLength) {
    int maxBytes =
        DerivedColumns.MAX_RECORD_SIZE / (1 + projectionIds.size())
            - RowBlockWriter.ENTRY_HEADER_SIZE
            - RowTrailer.MAX_SIZE
            - Integer.BYTES;
    if (keyLength + rowLength > maxBytes) {
      throw GenlockException.limitExceeded(
          "the row and its key have %d bytes; the limit is %d, because %s@%d feeds %d older generations; retire some and open the writer again"
              .formatted(
                  keyLength + rowLength,
                  maxBytes,
                  definition.name(),
                  number,
                  projectionIds.size()));
    }
  }

  public DataVersion getServedVersion() {
    for (DataVersion version : dataVersions) {
      if (version.state() == DataVersion.State.SERVED) {
        return version;
      }
    }
    throw new IllegalStateException("source generation " + id + " has no served data version");
  }

  /** Returns the SWITCHING version, or else the served one. */
  public DataVersion getSealedVersion() {
    DataVersion staged = findStagedVersion();
    return staged != null && staged.state() == DataVersion.State.SWITCHING
        ? staged
        : getServedVersion();
  }

  /** Returns the time after which the served and archived versions hold the written rows. */
  public long getOldestAsOfMicros() {
    return dataVersions.stream()
        .filter(version -> !version.state().isStaged())
        .mapToLong(DataVersion::asOfMicros)
        .min()
        .orElseThrow();
  }

  public @Nullable DataVersion findStagedVersion() {
    for (DataVersion version : dataVersions) {
      if (version.state().isStaged()) {
        return version;
      }
    }
    return null;
  }

  public @Nullable DataVersion findVersion(int tableId) {
    for (DataVersion version : dataVersions) {
      if (version.tableId() == tableId) {
        return version;
      }
    }
    return null;
  }

  /** Returns the {@link DataVersion#removedVersions} of all {@code dataVersions}. */
  public List<DataVersion> listRemovedVersions() {
    return dataVersions.stream().flatMap(version -> version.removedVersions().stream()).toList();
  }

  /** Returns a present or removed version. */
  public @Nullable DataVersion findRecordedVersion(int tableId) {
    return dataVersions.stream()
        .flatMap(version -> version.listRecords().stream())
        .filter(version -> version.tableId() == tableId)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether the data version {@code tableId} may be an undone load whose as-of time is
   * unknown. Its loaded rows then cannot be told from written ones. The initial version has none.
   */
  public boolean isUntrackedVersion(int tableId) {
    return tableId != id && tableId <= maxUntrackedTableId && findRecordedVersion(tableId) == null;
  }

  /** Notes that the record of the data version {@code tableId} is dropped. */
  public SourceGeneration withUntrackedVersion(int tableId) {
    return withMaxUntrackedTableId(Math.max(maxUntrackedTableId, tableId));
  }

  /** Raises its floor, and that of each data version which a shard may have archived. */
  public SourceGeneration withRowsExpiredBefore(long floorMicros) {
    DataVersion staged = findStagedVersion();
    boolean isSwitching = staged != null && staged.state() == DataVersion.State.SWITCHING;
    List<DataVersion> versions =
        dataVersions.stream()
            .map(
                version ->
                    version.state() == DataVersion.State.ARCHIVED
                            || (isSwitching && version.state() == DataVersion.State.SERVED)
                        ? version.withRowsExpiredBefore(floorMicros)
                        : version)
            .map(version -> version.withRemovedRowsExpiredBefore(floorMicros))
            .toList();
    return with()
        .dataVersions(versions)
        .expiredBeforeMicros(
            expiredBeforeMicros == null ? floorMicros : Math.max(expiredBeforeMicros, floorMicros))
        .build();
  }

  public SourceGeneration withoutExpiredBeforeMicros() {
    return withExpiredBeforeMicros(null);
  }
}
