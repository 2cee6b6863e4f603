package dev.genlock.protocol.serving;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.core.record.Copyable;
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
 * @param activeModel the model version that was promoted with the active manifest, or null
 * @param watch null unless clients must count the missing values of this route
 * @param logFraction the share of reads that the client logs
 */
@Copyable
public record RouteState(
    RouteKey key,
    long epoch,
    @Nullable String activeManifestId,
    long routeId,
    List<View> views,
    List<Integer> requestViewNumbers,
    @Nullable Refusal refusal,
    @Nullable RouteState replacement,
    @Nullable String activeModel,
    @Nullable Watch watch,
    double logFraction)
    implements RouteStateBuilder.With {
  /** Creates a state without request views, a replacement, a model or a watch. */
  public RouteState(
      RouteKey key,
      long epoch,
      @Nullable String activeManifestId,
      long routeId,
      List<View> views,
      @Nullable Refusal refusal) {
    this(key, epoch, activeManifestId, routeId, views, List.of(), refusal, null, null, null, 0);
  }

  /**
   * The promotion at {@code epoch}, for which the reads that finish before {@code endMicros} count.
   */
  public record Watch(long epoch, long endMicros) {}

  /** A served generation. {@code sourceId} is 0 if it is not known, which no cell serves. */
  public record View(int number, String fingerprint, int keyspaceId, int sourceId) {
    public View(int number, String fingerprint, int keyspaceId) {
      this(number, fingerprint, keyspaceId, 0);
    }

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
