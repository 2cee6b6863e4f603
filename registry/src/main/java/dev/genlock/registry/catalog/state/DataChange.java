package dev.genlock.registry.catalog.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.record.Copyable;
import dev.genlock.protocol.admin.DataChangeReply;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A replace load or a rollback of data that has not ended. The image holds its staged versions, and
 * so its state.
 *
 * @param id the table id of the version that it staged in the requested generation
 * @param parts one for each generation that it changes, the requested one first
 * @param load null for a rollback
 * @param warnings those of the value checks, once it is SWITCHING
 */
public record DataChange(
    int id,
    String caller,
    List<Part> parts,
    @Nullable Load load,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {
  public DataChange {
    warnings = warnings == null ? List.of() : List.copyOf(warnings);
  }

  /** The change of one source generation. */
  public record Part(int sourceId, DataChangeReply.Generation summary) {}

  /**
   * What a replace load stated.
   *
   * @param asOf null unless the user stated it
   * @param files the first few of {@code fileCount}
   * @param rowCount null until the rows are all saved
   * @param completeSince from when it holds every event of an event source, or null
   * @param columnsWithValues those in which its writers have sent a value
   */
  @Copyable
  public record Load(
      int sourceId,
      long timeMicros,
      String caller,
      @Nullable Instant asOf,
      @Nullable Instant newestEventTime,
      double maxDeleteFraction,
      List<String> files,
      int fileCount,
      @Nullable Long rowCount,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant completeSince,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double maxNullFraction,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> columnsWithValues)
      implements DataChangeLoadBuilder.With {
    public Load {
      columnsWithValues = columnsWithValues == null ? List.of() : List.copyOf(columnsWithValues);
    }
  }

  public DataChange withParts(List<Part> newParts) {
    return new DataChange(id, caller, List.copyOf(newParts), load, warnings);
  }

  public DataChange withLoad(Load newLoad) {
    return new DataChange(id, caller, parts, newLoad, warnings);
  }

  public DataChange withWarnings(List<String> newWarnings) {
    return new DataChange(id, caller, parts, load, newWarnings);
  }

  /** Returns the staged version of each part. All have the same state and {@code stateEpoch}. */
  public List<DataVersion> listStagedVersions(Map<Integer, SourceGeneration> sources) {
    return parts.stream()
        .map(part -> Objects.requireNonNull(sources.get(part.sourceId())))
        .map(source -> Objects.requireNonNull(source.findStagedVersion()))
        .toList();
  }
}
