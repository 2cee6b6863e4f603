package dev.genlock.core.image;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An admitted manifest and the generation served for each of its views.
 *
 * @param id a hash of the deployment, manifest and view ids, so a rollback restores the same id. It
 *     is negative; a read uses a positive route id to name one view generation without a manifest.
 * @param viewIds one view generation for each view binding of the manifest, in the same order
 * @param featureMasks for each view, a hexadecimal bit set of the manifest's features, separated by
 *     commas; null below {@link ClusterVersion#RELEASE_0_3}
 */
public record Route(
    long id,
    String manifestId,
    List<Integer> viewIds,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String featureMasks) {
  /** Returns this route, limited to the features with these indexes in each view. */
  public Route withFeatures(List<BitSet> features) {
    return new Route(
        id,
        manifestId,
        viewIds,
        features.stream()
            .map(mask -> HexFormat.of().formatHex(mask.toByteArray()))
            .collect(Collectors.joining(",")));
  }

  /** Returns the argument of {@link #withFeatures}, or null if the route has no limit. */
  public @Nullable List<BitSet> decodeFeatures() {
    return featureMasks == null
        ? null
        : Arrays.stream(featureMasks.split(",", -1))
            .map(mask -> BitSet.valueOf(HexFormat.of().parseHex(mask)))
            .toList();
  }

  public boolean usesAnyView(BitSet selectedViewIds) {
    for (int index = 0; index < viewIds.size(); index++) {
      if (selectedViewIds.get(viewIds.get(index))) {
        return true;
      }
    }
    return false;
  }

  public static Route create(String deployment, String manifestId, List<Integer> viewIds) {
    byte[] text =
        (deployment + "\n" + manifestId + "\n" + viewIds).getBytes(StandardCharsets.UTF_8);
    long id = UUID.nameUUIDFromBytes(text).getMostSignificantBits() | Long.MIN_VALUE;
    return new Route(id, manifestId, List.copyOf(viewIds), null);
  }
}
