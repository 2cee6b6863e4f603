package dev.genlock.registry.catalog.generation;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.profile.ColumnProfiles;
import dev.genlock.core.profile.ColumnProfiles.Profile;
import dev.genlock.core.profile.ValueRules;
import dev.genlock.core.profile.VersionProfile;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.DataChange;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies {@link ValueRules} to the profiles that the shards report for a replace load. */
public final class ReplaceValueCheck {
  /** Bounds the reports of a source with many columns. */
  private static final int MAX_TOTAL_SAMPLE_SIZE = 32_768;

  private static final int MIN_SHARD_SAMPLE_SIZE = 16;

  private ReplaceValueCheck() {}

  /** Returns how many values of each column one shard of {@code source} samples. */
  static int computeSampleSize(CatalogEditor editor, SourceGeneration source) {
    int columnCount = Math.max(1, source.definition().columns().size());
    long shardCount =
        Objects.requireNonNull(editor.image.keyspaces.find(source.keyspaceId())).shardIds().stream()
            .distinct()
            .count();
    int size = Math.min(ColumnProfiles.SAMPLE_SIZE, MAX_TOTAL_SAMPLE_SIZE / columnCount);
    return Math.max(MIN_SHARD_SAMPLE_SIZE, (int) (size / shardCount));
  }

  /** Adds to the columns that a load has values in. It changes nothing once the load is sealed. */
  public static DataChangeReply recordColumns(
      CatalogEditor editor, AdminRequest.RecordLoadedColumns request) {
    DataChangeReply reply = DataChangeManager.getChange(editor, request, request.changeId());
    if (reply.state() == DataChangeReply.State.LOADING) {
      DataChange change = Objects.requireNonNull(editor.getDataHistory(request.source()).pending());
      DataChange.Load load = Objects.requireNonNull(change.load());
      Set<String> names = new HashSet<>(load.columnsWithValues());
      names.addAll(request.columnNames());
      DataChange.Load recorded =
          load.withColumnsWithValues(
              Objects.requireNonNull(editor.image.sources.find(load.sourceId()))
                  .definition()
                  .columns()
                  .stream()
                  .map(ColumnDefinition::name)
                  .filter(names::contains)
                  .toList());
      editor.editDataHistory(
          request.source(), history -> history.withPending(change.withLoad(recorded)));
    }
    return reply;
  }

  /**
   * Returns why {@code load} must not be sealed, or null.
   *
   * @param profiles that of the requested generation, and then those of the others that it changes
   * @param keptRowCount the written rows that stay in the requested generation. Each may have
   *     replaced a loaded row before the shard profiled it.
   */
  static @Nullable String findRefusalReason(
      DataChange.Load load, List<VersionProfile> profiles, long keptRowCount) {
    VersionProfile requested = profiles.getFirst();
    if (load.maxNullFraction() != null) {
      long sentRowCount = Objects.requireNonNull(load.rowCount());
      Map<String, Profile> loaded = new LinkedHashMap<>(requested.loaded());
      loaded.replaceAll(
          (_, profile) -> {
            long replacedRowCount = Math.clamp(sentRowCount - profile.rowCount(), 0, keptRowCount);
            return new Profile(
                profile.measure(),
                profile.rowCount() + replacedRowCount,
                profile.nullCount(),
                profile.sample());
          });
      return ValueRules.findNullExcess(loaded, load.maxNullFraction());
    }
    // Without kept rows, a sent value that no shard has belonged to an older row of its key.
    List<String> emptyNames =
        ValueRules.listEmptyColumns(requested.loaded()).stream()
            .filter(name -> keptRowCount == 0 || !load.columnsWithValues().contains(name))
            .toList();
    return profiles.stream()
        .map(profile -> ValueRules.findEmptiedColumns(emptyNames, profile.served()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** A warning quotes served values, which the caller may see only for the requested generation. */
  static List<String> listWarnings(List<VersionProfile> profiles) {
    return ValueRules.listWarnings(profiles.getFirst().loaded(), profiles.getFirst().served());
  }
}
