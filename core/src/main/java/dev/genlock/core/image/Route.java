package dev.genlock.core.image;

import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;

/**
 * An admitted manifest and the generation served for each of its views.
 *
 * @param id a hash of the deployment, manifest and view ids, so a rollback restores the same id. It
 *     is negative; a read uses a positive route id to name one view generation without a manifest.
 * @param viewIds one view generation for each view binding of the manifest, in the same order
 */
public record Route(long id, String manifestId, List<Integer> viewIds) {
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
    return new Route(id, manifestId, List.copyOf(viewIds));
  }
}
