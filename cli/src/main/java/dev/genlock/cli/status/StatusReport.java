package dev.genlock.cli.status;

import dev.genlock.cli.command.ByteSizes;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.TextTable;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.protocol.admin.NodesReply;
import dev.genlock.protocol.admin.StatusReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats a status reply as tables, followed by the reasons behind each problem. */
final class StatusReport {
  private final StringBuilder text = new StringBuilder();
  private final List<String> notes = new ArrayList<>();

  private StatusReport() {}

  static String format(StatusReply status) {
    StatusReport report = new StatusReport();
    NodesReply.ShardHealth shards = status.cluster().shards();
    report.text.append(
        "Epoch %d. %d shards: %d unavailable, %d under-replicated, %d moving. Cluster version %d.\n"
            .formatted(
                status.epoch(),
                shards.shardCount(),
                shards.unavailableCount(),
                shards.underReplicatedCount(),
                shards.movingCount(),
                status.cluster().clusterVersion()));
    report.appendSources(status.sources());
    report.appendViews(status.views());
    report.appendDeployments(status.deployments());
    report.appendReads(status.deployments());
    report.appendNodes(status.cluster());
    report.notes.addAll(status.warnings());
    report.notes.replaceAll(TextTable::replaceControlCharacters);
    return report.text + "\n" + String.join("\n", report.notes);
  }

  private void appendSources(List<StatusReply.Source> sources) {
    TextTable table =
        new TextTable(
            "SOURCE", "STATE", "ROWS", "SIZE", "DATA VERSION", "LAG", "NEWEST EVENT", "WRITERS");
    for (StatusReply.Source source : sources) {
      String name = source.name() + "@" + source.generation();
      StatusReply.StagedDataVersion staged = source.stagedDataVersion();
      table.addRow(
          name,
          getSourceState(source),
          source.rowCount(),
          ByteSizes.format(source.byteCount()),
          source.dataVersion()
              + (staged == null ? "" : " (%d is %s)".formatted(staged.version(), staged.state())),
          Math.round(source.lagSeconds()) + " s",
          source.newestEventTime(),
          source.writers().stream()
              .filter(StatusReply.Writer::open)
              .map(StatusReply.Writer::name)
              .collect(Collectors.joining(",")));
      StatusReply.Events events = source.events();
      if (events != null) {
        notes.add(
            events.completeSince() == null
                ? name + ": every window is INCOMPLETE until its first write"
                : "%s: complete since %s, watermark %s"
                    .formatted(
                        name,
                        events.completeSince(),
                        Objects.toString(events.watermark(), "none")));
      }
      source.problems().forEach(problem -> notes.add(name + ": " + problem));
      source
          .gaps()
          .forEach(
              gap ->
                  notes.add(
                      "%s: gap from %s to %s: %s"
                          .formatted(name, gap.start(), gap.end(), gap.reason())));
      for (StatusReply.Writer writer : source.writers()) {
        if (writer.rejectedRecordCount() > 0) {
          notes.add(
              "%s: writer %s rejected %s, most recently: %s"
                  .formatted(
                      name,
                      writer.name(),
                      Output.formatCount(writer.rejectedRecordCount(), "record"),
                      writer.lastRejection()));
        }
      }
    }
    appendTable(table);
  }

  private static String getSourceState(StatusReply.Source source) {
    if (!source.complete()) {
      return "needs load";
    }
    if (source.lagging()) {
      return "lagging";
    }
    return source.gaps().isEmpty() ? "continuous" : "has gap";
  }

  private void appendViews(List<StatusReply.View> views) {
    TextTable table =
        new TextTable("VIEW", "STATE", "SOURCE", "ROWS", "SIZE", "PROMOTABLE", "PINNED BY");
    for (StatusReply.View view : views) {
      boolean backfilling = view.state() == GenerationState.BACKFILLING;
      table.addRow(
          view.name() + "@" + view.generation(),
          view.state() + (backfilling ? " " + (int) (100 * view.backfillProgress()) + "%" : ""),
          view.source(),
          view.rowCount(),
          ByteSizes.formatViewSize(view.byteCount()),
          view.refusals().isEmpty() ? "yes" : "no: " + view.refusals().getFirst().formatCause(),
          TextTable.abbreviateNames(view.pinnedBy()));
    }
    appendTable(table);
  }

  private void appendDeployments(List<StatusReply.Deployment> deployments) {
    TextTable table = new TextTable("DEPLOYMENT", "MANIFEST", "STATE", "PROCESSES", "GENERATIONS");
    for (StatusReply.Deployment deployment : deployments) {
      for (StatusReply.AdmittedManifest manifest : deployment.manifests()) {
        table.addRow(
            deployment.name(),
            manifest.id(),
            manifest.active() ? "active" : "admitted",
            manifest.processCount(),
            String.join(",", manifest.generations()));
      }
      if (deployment.activeModel() != null) {
        notes.add("%s: model %s is active".formatted(deployment.name(), deployment.activeModel()));
      }
      if (deployment.watch() != null) {
        notes.add(deployment.name() + ": " + deployment.watch().formatText());
      }
      if (deployment.canRollBack()) {
        notes.add(
            deployment.name()
                + ": can roll back to "
                + deployment.rollbackManifest()
                + (deployment.rollbackModel() == null
                    ? ""
                    : ", model " + deployment.rollbackModel()));
      }
      deployment
          .rollbackRefusals()
          .forEach(
              refusal -> notes.add(deployment.name() + ": cannot roll back: " + refusal.message()));
    }
    appendTable(table);
  }

  private void appendReads(List<StatusReply.Deployment> deployments) {
    TextTable calls = new TextTable("READS IN THE LAST MINUTE", "CALLS", "FAILED", "P50", "P99");
    List<String> headers = new ArrayList<>(List.of("VALUES READ BY", "VIEW"));
    Stream.of(FeatureStatus.values()).forEach(status -> headers.add(status.name()));
    TextTable values = new TextTable(headers.toArray(String[]::new));
    for (StatusReply.Deployment deployment : deployments) {
      StatusReply.Reads reads = deployment.reads();
      if (reads == null) {
        continue;
      }
      calls.addRow(
          deployment.name(),
          reads.callCount(),
          reads.failureCount(),
          String.format(Locale.ROOT, "%.2f ms", reads.p50Millis()),
          String.format(Locale.ROOT, "%.2f ms", reads.p99Millis()));
      for (StatusReply.ViewReads view : reads.views()) {
        List<String> cells = new ArrayList<>(List.of(deployment.name(), view.view()));
        for (FeatureStatus status : FeatureStatus.values()) {
          double rate = view.rates().getOrDefault(status, 0.0);
          cells.add(rate == 0 ? "0" : String.format(Locale.ROOT, "%.2f%%", 100 * rate));
        }
        values.addRow(cells.toArray());
      }
    }
    appendTable(calls);
    appendTable(values);
  }

  private void appendNodes(NodesReply cluster) {
    TextTable stores =
        new TextTable("STORE", "STATE", "ZONE", "ADDRESS", "MEMORY", "PRIMARY", "VOTER", "CACHE");
    for (NodesReply.StoreNode node : cluster.storeNodes()) {
      stores.addRow(
          node.id(),
          formatStoreState(node) + (node.draining() ? ", draining" : ""),
          node.zone(),
          node.address(),
          ByteSizes.format(node.memoryUsedBytes())
              + " of "
              + ByteSizes.format(node.memoryLimitBytes()),
          node.primaryCount(),
          node.voterCount(),
          node.cacheCount());
    }
    appendTable(stores);
    TextTable registries = new TextTable("REGISTRY", "STATE");
    cluster
        .registryNodes()
        .forEach(node -> registries.addRow(node.address(), formatVoterState(node)));
    appendTable(registries);
  }

  private static String formatStoreState(NodesReply.StoreNode node) {
    if (node.problem() == null) {
      return node.live() ? "live" : "failed";
    }
    return node.live() ? "live, slow" : "excluded";
  }

  private static String formatVoterState(NodesReply.RegistryNode node) {
    if (node.leader()) {
      return "leader";
    }
    return Boolean.FALSE.equals(node.reachable()) ? "unreachable" : "voter";
  }

  private void appendTable(TextTable table) {
    if (!table.isEmpty()) {
      text.append('\n').append(table);
    }
  }
}
