package dev.genlock.gateway.feast;

import dev.genlock.client.FeatureReader;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.gateway.read.ReaderCache;
import dev.genlock.gateway.read.Selection;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.RouteKey;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Resolves the manifest and the features of Feast's read requests. Thread-safe. */
public final class FeastReaders {
  /** The features that a request names. Without references, they are the whole manifest. */
  record Features(List<String> references, boolean fullNames) implements Selection<FeastSelection> {
    /** As in Feast, {@code featureService} takes precedence over {@code references}. */
    static Features of(
        RouteKey route,
        @Nullable String featureService,
        List<String> references,
        boolean fullNames) {
      if (featureService != null && !featureService.equals(route.deployment())) {
        throw new GenlockException(
            ErrorCode.NOT_FOUND,
            "feature_service is %s, but the request is bound to deployment %s"
                .formatted(GenlockException.formatValue(featureService), route.deployment()));
      }
      return new Features(featureService == null ? references : List.of(), fullNames);
    }

    @Override
    public FeastSelection select(FeatureReader reader) {
      return FeastSelection.create(reader, references, fullNames);
    }

    @Override
    public int countFeatures(FeastSelection result) {
      return result.names().size();
    }

    @Override
    public List<String> listStrings() {
      return references;
    }
  }

  private final ReaderCache readers;

  public FeastReaders(ReaderCache readers) {
    this.readers = readers;
  }

  /**
   * Returns the route that the caller may read: {@code statedRoute}, or else the token's only one.
   *
   * @param alternative the way to state a route, for the error message
   */
  static RouteKey authorizeRoute(
      Principal principal, @Nullable RouteKey statedRoute, String alternative) {
    Principal.BoundRoute bound = principal.findBoundRoute();
    RouteKey route =
        statedRoute != null || bound == null
            ? statedRoute
            : new RouteKey(bound.deployment(), bound.manifestId());
    if (route == null) {
      throw GenlockException.invalidArgument(
          "the request is not bound to a manifest; use a token with exactly one role"
              + " reader:DEPLOYMENT/MANIFEST_ID, or "
              + alternative);
    }
    principal.checkRead(route.deployment(), route.manifestId());
    return route;
  }

  /** Returns the selection of {@code features}, and opens the route's reader if necessary. */
  FeastSelection getSelection(RouteKey route, Features features) {
    return Objects.requireNonNull(
        readers.findSelection(route.deployment(), route.manifestId(), features, true));
  }

  /** Like {@link #getSelection}, but returns null unless it is cached. Never blocks. */
  @Nullable FeastSelection findSelection(RouteKey route, Features features) {
    return readers.findSelection(route.deployment(), route.manifestId(), features, false);
  }
}
