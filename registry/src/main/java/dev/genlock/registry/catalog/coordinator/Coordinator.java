package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Route;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminEnvelope;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.catalog.generation.DataVersionManager;
import dev.genlock.registry.catalog.generation.GenerationManager;
import dev.genlock.registry.catalog.generation.ReshardManager;
import dev.genlock.registry.catalog.machine.CatalogStateMachine;
import dev.genlock.registry.catalog.machine.Operation;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.host.CatalogHost;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes administrative requests to their {@link RequestHandler}, and the reports of store nodes to
 * their trackers, during one term of leadership.
 */
public final class Coordinator {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
  private static final int MAX_PENDING_REQUEST_COUNT = 4096;

  /** Shorter requests, such as a rollback, are not refused for the size of others. */
  private static final int MAX_UNCOUNTED_REQUEST_BYTES = 4096;

  private static final int MAX_OPTION_LENGTH = 256;

  private final LeaderContext leader;
  private final AdmissionFence admissionFence;
  private final LeaderServices services;
  private final Set<List<?>> endingWork = new HashSet<>();

  private int pendingRequestCount;
  private long pendingRequestBytes;

  public Coordinator(
      CatalogHost host,
      CatalogStateMachine stateMachine,
      AdmissionFence admissionFence,
      Duration rollbackWindow,
      boolean hasAuthenticatedCallers) {
    this.admissionFence = admissionFence;
    leader = new LeaderContext(host, stateMachine, rollbackWindow);
    services = new LeaderServices(leader, hasAuthenticatedCallers);
    new WatchMonitor(services).schedulePoll();
    FeatureHandlers.schedulePoll(services);
  }

  /** Ends the term. Requests that are not submitted yet fail with UNAVAILABLE. */
  public void close() {
    leader.close();
  }

  public void onBackfillsCompleted(List<NodeMessage.CompletedBackfill> reports) {
    services.backfills.addReports(reports);
  }

  public void onDataVersionReady(NodeMessage.DataVersionReady report) {
    services.dataChanges.addReport(report);
  }

  public void onWorkFailed(NodeMessage.WorkFailed failure) {
    if (failure.kind() == NodeMessage.WorkKind.DATA_VERSION) {
      services.dataChanges.addFailure(failure);
    } else if (endingWork.add(List.of(failure.kind(), failure.id()))) {
      // The node repeats its report until the image changes, so a lost command needs no retry.
      var _ =
          leader
              .execute(
                  Operation.fromEdit(command -> failWork(command.editor, failure))
                      .allowDuringRestore(),
                  leader.createEmptyEvidence(),
                  LeaderContext.INTERNAL,
                  "")
              .whenComplete((_, _) -> endingWork.remove(List.of(failure.kind(), failure.id())));
    }
  }

  private static void failWork(CatalogEditor editor, NodeMessage.WorkFailed failure) {
    if (failure.kind() == NodeMessage.WorkKind.RESHARD) {
      ReshardManager.failReshard(editor, failure);
    } else if (failure.kind() == NodeMessage.WorkKind.ARCHIVE_REPAIR) {
      DataVersionManager.expireLostVersion(editor, failure);
    } else {
      GenerationManager.failBackfill(editor, failure);
    }
  }

  /** See {@link ShardMonitor#tryRecordSealedShards}. */
  public boolean tryRecordSealedShards(Keyspace keyspace, Runnable onRecorded) {
    return services.monitor.tryRecordSealedShards(keyspace, onRecorded);
  }

  public Map<String, Long> getReservedBytes() {
    return services.ledger.getReservedBytes();
  }

  public Map<String, List<Route>> listPreparedRoutes() {
    return services.cells.listPreparedRoutes();
  }

  /** Passes the encoded reply or failure to {@code sendReply}, exactly once. */
  public void handleRequest(byte[] request, Consumer<byte[]> sendReply) {
    pendingRequestCount++;
    pendingRequestBytes += request.length;
    var _ =
        CompletableFuture.completedFuture(request)
            .thenCompose(bytes -> executeRequest(services.keys.qualifyKey(decodeRequest(bytes))))
            .exceptionally(Coordinator::encodeFailure)
            .thenAccept(
                reply -> {
                  pendingRequestCount--;
                  pendingRequestBytes -= request.length;
                  sendReply.accept(reply);
                });
  }

  private AdminEnvelope decodeRequest(byte[] bytes) {
    if (pendingRequestCount > MAX_PENDING_REQUEST_COUNT) {
      throw new GenlockException(
          ErrorCode.OVERLOADED,
          "the registry has " + MAX_PENDING_REQUEST_COUNT + " administrative requests pending");
    }
    AdminCodec.checkRequestLength(bytes);
    if (bytes.length > MAX_UNCOUNTED_REQUEST_BYTES
        && pendingRequestBytes > AdminCodec.MAX_MESSAGE_BYTES) {
      throw new GenlockException(
          ErrorCode.OVERLOADED,
          "the registry has " + pendingRequestBytes + " bytes of administrative requests pending");
    }
    AdminEnvelope call = AdminCodec.decodeRequest(bytes);
    checkLength("the idempotency key", call.options().idempotencyKey());
    checkLength("the caller", call.options().caller());
    return call;
  }

  /**
   * Executes {@code call}. The reply to a change also acknowledges all earlier changes, so every
   * change waits for the delegates and the admission fence. A dry run acknowledges nothing.
   */
  private CompletableFuture<byte[]> executeRequest(AdminEnvelope call) {
    RequestContext context = new RequestContext(call.request(), call.options(), services);
    if (call.request() instanceof AdminRequest.Query) {
      return context.handler.prepare(context);
    }
    if (context.handler.hasTrait(RequestHandler.Trait.ON_WRITE_PATH)) {
      if (pendingRequestCount > MAX_PENDING_REQUEST_COUNT / 2) {
        throw new GenlockException(
            ErrorCode.OVERLOADED, "the registry has " + pendingRequestCount + " requests pending");
      }
      return context.handler.prepare(context);
    }
    if (context.options.dryRun()
        || context.handler.hasTrait(RequestHandler.Trait.UNBLOCKS_CONFIRMATION)) {
      return services.keys.keepFirstOutcome(context);
    }
    CompletableFuture<byte[]> fenced = new CompletableFuture<>();
    return services
        .keys
        .keepFirstOutcome(context)
        .thenCompose(
            bytes -> {
              leader.host.runWhenConfirmed(
                  () -> admissionFence.runWhenFenced(() -> fenced.complete(bytes)),
                  fenced::completeExceptionally);
              return fenced;
            })
        .thenCompose(bytes -> ManifestWait.delayReply(context, bytes));
  }

  private static byte[] encodeFailure(Throwable failure) {
    Throwable cause = LeaderContext.getCause(failure);
    if (cause instanceof GenlockException refusal) {
      return AdminCodec.encodeFailure(Refusal.fromException(refusal));
    }
    LOG.error("an administrative request failed", cause);
    return AdminCodec.encodeFailure(ErrorCode.INTERNAL, cause.toString());
  }

  private static void checkLength(String field, @Nullable String value) {
    if (value != null && value.length() > MAX_OPTION_LENGTH) {
      throw GenlockException.limitExceeded(
          "%s has %d characters; the limit is %d"
              .formatted(field, value.length(), MAX_OPTION_LENGTH));
    }
  }
}
