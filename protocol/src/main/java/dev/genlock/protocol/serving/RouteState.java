package dev.genlock.protocol.serving;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ViewBinding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one manifest of a deployment is served at {@code epoch}.
 *
 * @param routeId 0 if the manifest is not admitted
 * @param views the served generation of each view binding; empty if the manifest is not admitted
 * @param requestViewNumbers the generation number of each request view of the manifest
 * @param refusal why the route cannot be read, or null if it can
 * @param replacement the deployment's active route, if this manifest is not admitted and the client
 *     may read that one; otherwise null
 */
public record RouteState(
    RouteKey key,
    long epoch,
    @Nullable String activeManifestId,
    long routeId,
    List<View> views,
    List<Integer> requestViewNumbers,
    @Nullable Refusal refusal,
    @Nullable RouteState replacement) {
  /** Creates a state without request views or a replacement. */
  public RouteState(
      RouteKey key,
      long epoch,
      @Nullable String activeManifestId,
      long routeId,
      List<View> views,
      @Nullable Refusal refusal) {
    this(key, epoch, activeManifestId, routeId, views, List.of(), refusal, null);
  }

  public RouteState withReplacement(RouteState active) {
    return new RouteState(
        key, epoch, activeManifestId, routeId, views, requestViewNumbers, refusal, active);
  }

  /** A served generation. */
  public record View(int number, String fingerprint, int keyspaceId) {
    /** Returns the generations that {@code manifest} was trained on, each with keyspace 0. */
    public static List<View> listTrained(Manifest manifest) {
      return manifest.views().stream()
          .map(ViewBinding::getTrainedGeneration)
          .map(generation -> new View(generation.number(), generation.fingerprint(), 0))
          .toList();
    }
  }

  /** The error that reads of the route must report. */
  public record Refusal(ErrorCode code, String message) {}
}
