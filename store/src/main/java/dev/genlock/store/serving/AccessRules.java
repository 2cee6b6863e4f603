package dev.genlock.store.serving;

import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.protocol.admin.AccessPolicy;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminEnvelope;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.ClientRequest;

/**
 * Applies a caller's roles to the requests of the client port. Every caller may learn the topology.
 * {@link ReadExecutor} checks reads, and {@link Subscriptions} checks routes.
 */
final class AccessRules {
  private AccessRules() {}

  /** Checks a request to the registry, and returns it with the caller's authenticated name. */
  @SuppressWarnings("ReferenceEquality")
  static ClientRequest.Admin authorizeRelay(Principal principal, ClientRequest.Admin admin) {
    if (principal == Principal.TRUSTED) {
      return admin;
    }
    AdminEnvelope call = AdminCodec.decodeRequest(admin.request());
    AccessPolicy.checkRequest(principal, call.request());
    return new ClientRequest.Admin(
        AdminCodec.encodeRequest(
            call.request(), AccessPolicy.restrictOptions(principal, call.options())));
  }

  /** Checks a request against the image with which it is about to be executed. */
  static void checkRequest(Principal principal, ClientRequest.Body body, ClusterImage image) {
    if (principal.isAdmin()) {
      return;
    }
    switch (body) {
      case ClientRequest.Write write when write.kind() == ClientRequest.WriteKind.RESTORE ->
          principal.checkAdmin();
      case ClientRequest.Write write -> checkRows(principal, write.rows(), image);
      // A load that replaces a source's rows scans them.
      case ClientRequest.Scan scan -> checkSourceTable(principal, scan.tableId(), image);

      case ClientRequest.ReadPositions read -> checkSourceTable(principal, read.sourceId(), image);
      case ClientRequest.ResolveSource source ->
          principal.checkDescribeSource(source.name(), source.number());
      case ClientRequest.ReadInputs _,
          ClientRequest.ReadChanges _,
          ClientRequest.DescribeSources _,
          ClientRequest.GetReadLog _ ->
          principal.checkAdmin();
      case ClientRequest.LogReads log ->
          log.routes()
              .forEach(
                  route -> principal.checkRead(route.key().deployment(), route.key().manifestId()));
      case ClientRequest.Proxy proxy -> checkRequest(principal, proxy.unwrapRequest(), image);
      case ClientRequest.ResolveView _ -> principal.checkMonitor();
      case ClientRequest.Subscribe _,
          ClientRequest.ExpectCluster _,
          ClientRequest.Ping _,
          ClientRequest.RenewLease _,
          ClientRequest.ResolveRoutes _,
          ClientRequest.ReleaseRoutes _,
          ClientRequest.ReportReads _,
          ClientRequest.ReportMissingValues _,
          ClientRequest.Admin _ -> {}
    }
  }

  private static void checkRows(Principal principal, byte[] block, ClusterImage image) {
    long checkedTableId = Long.MAX_VALUE;
    for (RowBlockReader rows = new RowBlockReader(block); rows.next(); ) {
      if (rows.getTableId() != checkedTableId) {
        checkSourceTable(principal, rows.getTableId(), image);
        checkedTableId = rows.getTableId();
      }
    }
  }

  private static void checkSourceTable(Principal principal, int tableId, ClusterImage image) {
    SourceGeneration source = image.sources().get(tableId);
    if (source != null) {
      principal.checkWrite(Names.removeGroupingSuffix(source.definition().name()), source.number());
    } else if (image.views().containsKey(tableId)) {
      principal.checkAdmin();
    } else {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "the generation with table id " + tableId + " is retired or does not exist");
    }
  }
}
