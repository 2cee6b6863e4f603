package dev.genlock.core.profile;

import dev.genlock.core.profile.ColumnProfiles.Profile;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The columns of a replace load's rows, and of the served rows of the same source generation. A map
 * is empty if it describes no row.
 */
public record VersionProfile(Map<String, Profile> loaded, Map<String, Profile> served) {
  public static final VersionProfile EMPTY = new VersionProfile(Map.of(), Map.of());

  /** Keys are hashed to shards, so the union of the shards' samples is a sample of all rows. */
  public static VersionProfile mergeShards(List<VersionProfile> shards) {
    return new VersionProfile(
        mergeColumns(shards.stream().map(VersionProfile::loaded).toList()),
        mergeColumns(shards.stream().map(VersionProfile::served).toList()));
  }

  private static Map<String, Profile> mergeColumns(List<Map<String, Profile>> shards) {
    return shards.stream()
        .flatMap(columns -> columns.entrySet().stream())
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey,
                LinkedHashMap::new,
                Collectors.collectingAndThen(
                    Collectors.mapping(Map.Entry::getValue, Collectors.toList()),
                    VersionProfile::mergeProfiles)));
  }

  private static Profile mergeProfiles(List<Profile> parts) {
    return new Profile(
        parts.get(0).measure(),
        parts.stream().mapToLong(Profile::rowCount).sum(),
        parts.stream().mapToLong(Profile::nullCount).sum(),
        parts.stream().flatMapToDouble(part -> Arrays.stream(part.sample())).sorted().toArray());
  }
}
