package dev.genlock.core.profile;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.profile.ColumnProfiles.Profile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The value checks of loads. The file loader applies them before it writes, and the registry to
 * every other replace load before it switches. Each map holds profiles by column name.
 */
public final class ValueRules {
  private ValueRules() {}

  /**
   * Throws INVALID_ARGUMENT unless {@code fraction}, the option {@code name}, is null or 0 to 1.
   */
  public static void checkMaxNullFraction(String name, @Nullable Double fraction) {
    if (fraction != null && !(fraction >= 0 && fraction <= 1)) {
      throw GenlockException.invalidArgument(name + " is " + fraction + "; expected 0 to 1");
    }
  }

  /** Returns the reason for a refusal if a column has more than {@code maxNullFraction} nulls. */
  public static @Nullable String findNullExcess(
      Map<String, Profile> loaded, double maxNullFraction) {
    List<String> excesses = new ArrayList<>();
    loaded.forEach(
        (name, profile) -> {
          if (profile.toDistribution().computeNullFraction() > maxNullFraction) {
            excesses.add(
                "column %s is null in %d of %d rows"
                    .formatted(name, profile.nullCount(), profile.rowCount()));
          }
        });
    return excesses.isEmpty()
        ? null
        : "%s, and --max-null-fraction is %s"
            .formatted(String.join(", ", excesses), maxNullFraction);
  }

  /** Returns the names of the columns that have rows, and only nulls in them. */
  public static List<String> listEmptyColumns(Map<String, Profile> loaded) {
    return loaded.entrySet().stream()
        .filter(column -> column.getValue().rowCount() > 0 && !column.getValue().hasValues())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the reason for a refusal if one of {@code emptyNames} has a served value. */
  public static @Nullable String findEmptiedColumns(
      List<String> emptyNames, Map<String, Profile> served) {
    List<String> names =
        emptyNames.stream()
            .filter(name -> served.containsKey(name) && served.get(name).hasValues())
            .toList();
    return names.isEmpty()
        ? null
        : "it has only nulls in %s %s, where the served rows have values; set --max-null-fraction to 1 if that is intended"
            .formatted(names.size() == 1 ? "column" : "columns", String.join(", ", names));
  }

  /** Returns a warning for each column that differs much from the served one. */
  public static List<String> listWarnings(
      Map<String, Profile> loaded, Map<String, Profile> served) {
    List<String> warnings = new ArrayList<>();
    loaded.forEach(
        (name, profile) -> {
          Profile reference = served.get(name);
          String shift = reference == null ? null : DistributionShift.findShift(profile, reference);
          if (reference != null && shift != null) {
            warnings.add(
                "column %s %s (loaded: %s; served: %s)"
                    .formatted(
                        name,
                        shift,
                        profile.toDistribution().formatText(),
                        reference.toDistribution().formatText()));
          }
        });
    return warnings;
  }
}
