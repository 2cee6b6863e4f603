package dev.genlock.store.serving;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.security.Principal;
import dev.genlock.store.lease.NodeSession;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Makes sure that the history has an entry for a correction before its rows are written. A writer
 * can build a correction token itself, so the token does not prove one. It runs on the loop of its
 * session.
 */
final class CorrectionAudit {
  private final NodeSession session;
  private final AdminOptions options;
  private final Queue<AdminRequest.AuditCorrection> requests = new ArrayDeque<>();

  /** Throws NOT_FOUND if a row of {@code rowBlock} belongs to no source generation. */
  CorrectionAudit(NodeSession session, Principal principal, byte[] rowBlock) {
    this.session = session;
    options =
        AdminOptions.DEFAULT.withCaller(principal.resolveCaller(AdminOptions.DEFAULT.caller()));
    Map<Integer, Long> rowCounts = new TreeMap<>();
    for (RowBlockReader row = new RowBlockReader(rowBlock); row.next(); ) {
      rowCounts.merge(row.getTableId(), 1L, Long::sum);
    }
    rowCounts.forEach(
        (sourceId, rowCount) -> {
          SourceGeneration source = session.getImage().sources().get(sourceId);
          if (source == null) {
            throw new GenlockException(
                ErrorCode.NOT_FOUND,
                "the source generation with table id %d is retired or does not exist"
                    .formatted(sourceId));
          }
          // A trusted caller, such as a gateway, has prepared the correction under another name.
          requests.add(
              new AdminRequest.AuditCorrection(
                  source.definition().name(),
                  source.number(),
                  rowCount,
                  principal.getName().isEmpty()));
        });
  }

  /** Calls exactly one of the callbacks, once the registry has answered for each source. */
  void recordSources(Runnable onRecorded, Consumer<GenlockException> onFailure) {
    AdminRequest.AuditCorrection request = requests.poll();
    if (request == null) {
      onRecorded.run();
      return;
    }
    session.callAdmin(
        AdminCodec.encodeRequest(request, options),
        reply -> {
          if (reply == null) {
            onFailure.accept(
                new GenlockException(
                    ErrorCode.UNAVAILABLE,
                    "a correction needs its entry in the history, but the registry leader did not answer"));
            return;
          }
          try {
            AdminCodec.decodeReply(request, reply);
          } catch (GenlockException e) {
            onFailure.accept(e);
            return;
          }
          recordSources(onRecorded, onFailure);
        });
  }
}
