package dev.genlock.store.materialization.generation;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ErasureIndex;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.EventCollisions;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.store.state.TableIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A source generation, with its data versions in the roles that a primary gives them.
 *
 * @param otherEntities those of the other groupings of an event source, whose ids are the last
 *     columns
 * @param maxLagMicros see {@link SourceGeneration#computeMaxActivityPauseMicros}
 * @param served the newest sealed version. A primary switches to it before it writes any row.
 * @param staged the version that is LOADING or MERGING
 * @param archived the others, the most recently replaced first
 */
public record IndexedSource(
    SourceGeneration generation,
    KeyCodec keyCodec,
    RowLayout layout,
    EventCollisions collisions,
    List<EntityDefinition> otherEntities,
    long maxLagMicros,
    DataVersion served,
    @Nullable DataVersion staged,
    List<DataVersion> archived) {

  static IndexedSource create(SourceGeneration generation, long maxLagMicros) {
    List<DataVersion> archived = new ArrayList<>(generation.dataVersions());
    archived.removeIf(version -> version.state() != DataVersion.State.ARCHIVED);
    archived.sort(Comparator.comparingLong(DataVersion::stateEpoch).reversed());
    DataVersion served = generation.getServedVersion();
    DataVersion staged = generation.findStagedVersion();
    if (staged != null && staged.state() == DataVersion.State.SWITCHING) {
      archived.addFirst(served);
      served = staged;
      staged = null;
    }
    RowLayout layout = RowLayout.of(generation.definition());
    return new IndexedSource(
        generation,
        KeyCodec.of(generation.definition().entities()),
        layout,
        new EventCollisions(generation.definition(), layout),
        generation.definition().isEventSource()
            ? generation.definition().requireEvents().listOtherEntities()
            : List.of(),
        maxLagMicros,
        served,
        staged,
        archived);
  }

  public int getId() {
    return generation.id();
  }

  /** See {@link ErasureIndex#findErasure}. */
  public @Nullable Erasure findErasure(ErasureIndex erasures, RowBlockReader row) {
    return erasures.findErasure(generation.definition(), keyCodec, row);
  }

  public GenerationName getName() {
    return new GenerationName(generation.definition().name(), generation.number());
  }

  /** Returns the as-of time of the served or staged version that a {@link TableIds id} names. */
  public long getAsOfMicros(int tableId) {
    return (staged != null && TableIds.isStaged(tableId) ? staged : served).asOfMicros();
  }

  /** Returns the table id of the staged version, or 0. */
  public int getStagedVersionId() {
    return staged == null ? 0 : staged.tableId();
  }

  /** Returns the {@link TableIds id} under which entries hold the rows of one of its versions. */
  public int getTableId(int versionId) {
    if (versionId == served.tableId()) {
      return getId();
    }
    return versionId == getStagedVersionId()
        ? TableIds.toStaged(getId())
        : TableIds.toArchive(versionId);
  }

  /**
   * Returns the archive that keeps a written row which the served version ignores. It outlives
   * every other archived version that would accept the row.
   */
  public @Nullable DataVersion findArchiveFor(long orderMicros) {
    for (DataVersion version : archived) {
      if (orderMicros > version.asOfMicros()) {
        return version;
      }
    }
    return null;
  }
}
