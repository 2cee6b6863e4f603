package dev.genlock.ingest.load;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.profile.ColumnComparison;
import dev.genlock.core.profile.ColumnProfiles;
import dev.genlock.core.profile.ColumnProfiles.Profile;
import dev.genlock.core.profile.ValueRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares the columns of a load with the served rows, before anything is written. */
final class ValueCheck {
  /** A scan follows the keys' hashes, so its first rows are a uniform sample. */
  private static final int SAMPLE_ROW_COUNT = 4096;

  /** The comparison of each column, and a warning for each that differs much. */
  record Result(List<ColumnComparison> columns, List<String> warnings) {}

  private ValueCheck() {}

  /** Throws CONFLICT if a column has more nulls than {@code request} permits. */
  static Result checkValues(LoadTarget target, LoadRequest request, ColumnProfiles loadedColumns) {
    Map<String, Profile> loaded = loadedColumns.getProfiles();
    if (loadedColumns.getRowCount() == 0) {
      return new Result(List.of(), List.of());
    }
    Double maxNullFraction = request.maxNullFraction();
    if (maxNullFraction != null) {
      throwIfRefused(ValueRules.findNullExcess(loaded, maxNullFraction));
    }
    List<String> emptyNames =
        maxNullFraction == null && request.mode() == LoadMode.REPLACE
            ? ValueRules.listEmptyColumns(loaded)
            : List.of();
    Result result = new Result(new ArrayList<>(), new ArrayList<>());
    Map<String, Profile> served = profileServedRows(target, emptyNames, result.warnings);
    loaded.forEach(
        (name, profile) -> result.columns.add(compareColumn(name, profile, served.get(name))));
    result.warnings.addAll(ValueRules.listWarnings(loaded, served));
    return result;
  }

  private static void throwIfRefused(@Nullable String reason) {
    if (reason != null) {
      throw new GenlockException(ErrorCode.CONFLICT, "the load changed nothing, because " + reason);
    }
  }

  /**
   * Returns the profiles of the newest generation that the load writes to and that has rows. Throws
   * CONFLICT if any generation that it writes to has a value in a column of {@code emptyNames}.
   */
  private static Map<String, Profile> profileServedRows(
      LoadTarget target, List<String> emptyNames, List<String> warnings) {
    Map<String, Profile> newest = profileGeneration(target, target.getSource(), emptyNames);
    throwIfRefused(ValueRules.findEmptiedColumns(emptyNames, newest));
    for (int number : target.listOlderGenerations()) {
      if (!newest.isEmpty() && emptyNames.isEmpty()) {
        break;
      }
      Map<String, Profile> fed = profileFedRows(target, number, emptyNames, warnings);
      throwIfRefused(ValueRules.findEmptiedColumns(emptyNames, fed));
      newest = newest.isEmpty() ? fed : newest;
    }
    return newest;
  }

  /** Profiles the older generation {@code number}, if the load writes to it as well. */
  private static Map<String, Profile> profileFedRows(
      LoadTarget target, int number, List<String> emptyNames, List<String> warnings) {
    try {
      SourceGeneration fed = target.findFedSource(number);
      return fed == null ? Map.of() : profileGeneration(target, fed, emptyNames);
    } catch (GenlockException e) {
      if (e.getCode() != ErrorCode.PERMISSION_DENIED) {
        throw e;
      }
      warnings.add(
          "the values are not compared with those of the older generation %d: %s"
              .formatted(number, e.getMessage()));
      return Map.of();
    }
  }

  /**
   * Returns no profiles if {@code source} is empty. Only a whole scan shows that a column of {@code
   * emptyNames} has no served value either.
   */
  private static Map<String, Profile> profileGeneration(
      LoadTarget target, SourceGeneration source, List<String> emptyNames) {
    ColumnProfiles profiles = new ColumnProfiles(source.definition());
    target.scanRows(
        source,
        block -> {
          profiles.addBlock(block, block.length);
          return profiles.getRowCount() < SAMPLE_ROW_COUNT
              || emptyNames.stream().anyMatch(profiles::hasOnlyNulls);
        });
    return profiles.getProfiles();
  }

  private static ColumnComparison compareColumn(
      String name, Profile loaded, @Nullable Profile served) {
    return new ColumnComparison(
        name,
        loaded.measure().label,
        loaded.toDistribution(),
        served == null ? null : served.toDistribution());
  }
}
