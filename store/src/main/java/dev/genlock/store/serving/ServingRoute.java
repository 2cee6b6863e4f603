package dev.genlock.store.serving;

import dev.genlock.protocol.security.Principal;
import dev.genlock.store.lease.Lease;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A route that the node may answer, in the form that the read path needs. */
final class ServingRoute {
  final int[] viewIds;
  final int[] keyspaceIds;
  final long[] backfillEpochs;

  /** Null for a view generation that is read without a manifest, which only an admin may do. */
  private final Principal.@Nullable RouteRoles roles;

  /** The last lease that admits the route, or null if the newest image admits it. */
  final @Nullable Lease lastLease;

  /** The cluster time of a recent read, shared by all versions of the route. */
  final AtomicLong lastReadMicros;

  ServingRoute(
      int[] viewIds,
      int[] keyspaceIds,
      long[] backfillEpochs,
      Principal.@Nullable RouteRoles roles,
      AtomicLong lastReadMicros) {
    this.viewIds = viewIds;
    this.keyspaceIds = keyspaceIds;
    this.backfillEpochs = backfillEpochs;
    this.roles = roles;
    lastLease = null;
    this.lastReadMicros = lastReadMicros;
  }

  /** Copies a route that a new image no longer admits. */
  ServingRoute(ServingRoute route, Lease lastLease) {
    roles = route.roles;
    viewIds = route.viewIds;
    keyspaceIds = route.keyspaceIds;
    backfillEpochs = route.backfillEpochs;
    lastReadMicros = route.lastReadMicros;
    this.lastLease = lastLease;
  }

  boolean isReadableBy(Principal principal) {
    return roles == null ? principal.isAdmin() : principal.mayRead(roles);
  }
}
