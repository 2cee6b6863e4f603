package dev.genlock.registry.catalog.coordinator;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Deployment;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.protocol.admin.HistoryNodeReply;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Owns the registration of the history node, and its reports during one term. Only a report that
 * changes the registration is committed.
 */
final class HistoryNodeMonitor {
  private static final long SILENCE_TIMEOUT_NANOS = 15_000_000_000L;

  private final LeaderContext leader;
  private long reportNanos;
  private List<String> problems = List.of();

  HistoryNodeMonitor(LeaderContext leader) {
    this.leader = leader;
    reportNanos = leader.host.getLoop().getNanoTime();
  }

  static List<RequestHandler<?>> createHandlers() {
    return List.of(
        RequestHandler.forChange(
                AdminRequest.ReportHistoryNode.class,
                RequestHandler.Trait.ALLOWED_DURING_RESTORE,
                RequestHandler.Trait.IDEMPOTENT)
            .setPreparation(
                (request, context) -> context.services.historyNode.handleReport(request, context))
            .setEdit((request, command) -> registerNode(command.editor, request.node())),
        RequestHandler.forChange(AdminRequest.SetLogFraction.class)
            .setEdit((request, command) -> setLogFraction(command.editor, request)),
        RequestHandler.forQuery(
            AdminRequest.GetHistoryNode.class,
            (_, context) -> requireNode(context.leader.stateMachine.getState().historyNode())));
  }

  private static HistoryNodeReply requireNode(@Nullable HistoryNodeReply node) {
    if (node == null) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "the cluster has no history node; start one with 'genlock server --role history' or 'genlock cluster up --history URI'");
    }
    return node;
  }

  List<String> listWarnings() {
    HistoryNodeReply node = leader.stateMachine.getState().historyNode();
    if (node == null) {
      return List.of();
    }
    long silenceNanos = leader.host.getLoop().getNanoTime() - reportNanos;
    return silenceNanos < SILENCE_TIMEOUT_NANOS
        ? problems
        : List.of(
            "the history node at %s has not reported for %d s; start it, or run 'genlock node remove %s'"
                .formatted(node.url(), silenceNanos / 1_000_000_000, HistoryNodeReply.NODE_ID));
  }

  private CompletableFuture<byte[]> handleReport(
      AdminRequest.ReportHistoryNode report, RequestContext context) {
    boolean isRegistered = report.node().equals(leader.stateMachine.getState().historyNode());
    return (isRegistered
            ? CompletableFuture.completedFuture(
                AdminCodec.encodeReply(new EpochReply(leader.host.getImage().epoch())))
            : context.commit())
        .thenApply(
            reply -> {
              reportNanos = leader.host.getLoop().getNanoTime();
              problems = report.problems();
              return reply;
            });
  }

  private static void setLogFraction(CatalogEditor editor, AdminRequest.SetLogFraction request) {
    Deployment deployment = editor.image.deployments.find(request.deployment());
    if (!(request.fraction() >= 0 && request.fraction() <= 1)) {
      throw invalidArgument(
          "sample is " + request.fraction() + "; expected a fraction from 0 to 1");
    } else if (deployment == null) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "deployment " + formatValue(request.deployment()) + " does not exist");
    } else if (request.fraction() > 0) {
      requireNode(editor.historyNode);
    }
    editor.image.deployments.put(deployment.withLogFraction(request.fraction()));
    editor.recordChange(
        "log",
        deployment.name() + " with sample " + request.fraction(),
        List.of(deployment.name()));
  }

  private static void registerNode(CatalogEditor editor, HistoryNodeReply node) {
    HistoryNodeReply known = editor.historyNode;
    if (known == null) {
      editor.recordChange(
          "add node",
          HistoryNodeReply.NODE_ID + " at " + node.location(),
          List.of(HistoryNodeReply.NODE_ID));
    } else {
      known.checkSuccessor(node.location());
    }
    editor.historyNode = node;
  }
}
