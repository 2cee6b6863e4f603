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
 *     commas; null in a route that predates the upgrade to release 0.3.0
 * @param requestViewNumbers the generation number of each request view of the manifest
 */
public record Route(
    long id,
    String manifestId,
    List<Integer> viewIds,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String featureMasks,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> requestViewNumbers) {
  public Route {
    requestViewNumbers = requestViewNumbers == null ? List.of() : List.copyOf(requestViewNumbers);
  }

  public Route withRequestViewNumbers(List<Integer> numbers) {
    return new Route(id, manifestId, viewIds, featureMasks, numbers);
  }

  /** Returns this route, limited to the features with these indexes in each view. */
  public Route withFeatures(List<BitSet> features) {
    return new Route(
        id,
        manifestId,
        viewIds,
        features.stream()
            .map(mask -> HexFormat.of().formatHex(mask.toByteArray()))
            .collect(Collectors.joining(",")),
        requestViewNumbers);
  }

  /** Returns the argument of {@link #withFeatures}, or null if the route has no limit. */
  public @Nullable List<BitSet> decodeFeatures() {
    return featureMasks == null
        ? null
        : Arrays.stream(featureMasks.split(",", -1))
            .map(mask -> BitSet.valueOf(HexFormat.of().parseHex(mask)))
            .toList();
  }

  /**
   * Returns false only if no selected view is read. The ids of request views are not known here.
   */
  public boolean mayUseAnyView(BitSet selectedViewIds) {
    for (int index = 0; index < viewIds.size(); index++) {
      if (selectedViewIds.get(viewIds.get(index))) {
        return true;
      }
    }
    return !requestViewNumbers.isEmpty();
  }

  public static Route create(String deployment, String manifestId, List<Integer> viewIds) {
    byte[] text =
        (deployment + "\n" + manifestId + "\n" + viewIds).getBytes(StandardCharsets.UTF_8);
    long id = UUID.nameUUIDFromBytes(text).getMostSignificantBits() | Long.MIN_VALUE;
    return new Route(id, manifestId, List.copyOf(viewIds), null, List.of());
  }
}
