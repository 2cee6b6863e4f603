package dev.genlock.protocol.admin;

import dev.genlock.protocol.security.Principal;

/** Decides which roles a request to the registry needs. */
public final class AccessPolicy {
  private AccessPolicy() {}

  /** Throws PERMISSION_DENIED. A request that is not listed here needs {@code admin}. */
  public static void checkRequest(Principal principal, AdminRequest<?> request) {
    if (principal.isAdmin() || request instanceof AdminRequest.GetNodes) {
      return;
    }
    if (request instanceof AdminRequest.SourceWrite write) {
      principal.checkWrite(write.source(), write.generation());
    } else if (request instanceof AdminRequest.GetSource get) {
      principal.checkDescribeSource(get.source(), get.generation());
    } else if (request instanceof AdminRequest.GetDataVersions get) {
      principal.checkDescribeSource(get.source(), get.generation());
    } else if (request instanceof AdminRequest.GetManifest get) {
      principal.checkDescribeManifest(get.manifestId());
    } else if (request instanceof AdminRequest.GetStatus
        || request instanceof AdminRequest.GetHistory
        || request instanceof AdminRequest.GetKeyspaces
        || request instanceof AdminRequest.GetErasure
        || request instanceof AdminRequest.GetErasures
        || request instanceof AdminRequest.GetView
        || request instanceof AdminRequest.Diff) {
      principal.checkMonitor();
    } else {
      principal.checkAdmin();
    }
  }
}
