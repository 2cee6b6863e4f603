package dev.genlock.gateway.feast;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.genlock.client.FeatureReader;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.gateway.read.ReaderCache;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.RouteKey;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves the manifest and the features of Feast's read requests. Thread-safe. */
public final class FeastReaders {
  /** Bounds the cache by the total number of selected features. */
  private static final int MAX_CACHED_FEATURE_COUNT = 500_000;

  /** A reader is compared by identity, so the entries of a closed one are never used again. */
  private record Key(FeatureReader reader, Features features) {}

  /** The features that a request names. Without references, they are the whole manifest. */
  record Features(List<String> references, boolean fullNames) {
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
  }

  private final ReaderCache readers;
  private final Cache<Key, FeastSelection> selections =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_FEATURE_COUNT)
          .expireAfterAccess(Duration.ofMinutes(1))
          .<Key, FeastSelection>weigher((_, selection) -> selection.names().size())
          .build();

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
    FeatureReader reader = readers.getReader(route.deployment(), route.manifestId(), null);
    return selections.get(
        new Key(reader, features),
        _ -> FeastSelection.create(reader, features.references(), features.fullNames()));
  }

  /** Like {@link #getSelection}, but returns null unless it is cached. Never blocks. */
  @Nullable FeastSelection findSelection(RouteKey route, Features features) {
    FeatureReader reader = readers.findReader(route.deployment(), route.manifestId(), null);
    return reader == null ? null : selections.getIfPresent(new Key(reader, features));
  }
}
