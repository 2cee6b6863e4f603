package dev.genlock.cli;

import static dev.genlock.cli.TestCluster.formatRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.client.WriterSession;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.protocol.security.NodeCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Causes the fault of each shipped alert on real processes. The rules fire without their delays.
 */
class AlertEndToEndTest {
  private static final String CERTIFICATE_ALERT = "GenlockCertificateExpiring";
  private static final String REJECTION_ALERT = "GenlockRecordsRejected";
  private static final String RULE_PREFIX = "      - alert: ";

  private final Set<String> firingAlerts = new TreeSet<>();
  private final Set<String> testedAlerts = new TreeSet<>();
  private String rules;
  private TestCluster cluster;
  private TestPrometheus prometheus;

  @BeforeEach
  void readRules() throws IOException {
    TestPrograms.assumeInstalled("prometheus");
    rules =
        Files.readString(Path.of("../deploy/prometheus/alerts.yaml"))
            .replaceAll("(?m)^ +for: .*\n", "");
  }

  @Test
  void eachFaultFiresItsAlertsAndNoOthers() throws IOException {
    cluster =
        new TestCluster(
            ClusterOptions.DEFAULT
                .withFreeBasePort()
                .withRegistryNodeCount(1)
                .withTableMemoryBytes(48L << 20));
    try (TestCluster _ = cluster;
        GenlockClient client = cluster.connectClient()) {
      for (String unit : List.of("s", "min")) {
        cluster.runForJson("promote", "eta", cluster.applyView("prep", unit));
      }
      prometheus = new TestPrometheus(cluster.getProcesses(), rules);
      try (TestPrometheus _ = prometheus) {
        expectAlerts();
        causeNodeFaults();
        causeDataFaults(client);

        cluster.getProcesses().killNode("registry-1");
        // The gateway exports no status without a registry. An increase alerts for 15 minutes.
        firingAlerts.removeAll(
            List.of("GenlockSourceLagging", "GenlockRollbackUnavailable", "GenlockWatchExceeded"));
        expectAlerts("GenlockNodeDown", "GenlockNoRegistryLeader", "GenlockStatusUnavailable");

        // The last store node is no majority of the lease delegates.
        List.of("store-1", "store-2").forEach(cluster.getProcesses()::killNode);
        expectAlerts("GenlockLeaseLost");
      }

      // A new server never sees the count rise, as after a rejection before the first scrape.
      cluster.getProcesses().startMissingNodes();
      String rule = extractRule(REJECTION_ALERT);
      try (TestPrometheus server =
          new TestPrometheus(
              cluster.getProcesses(), rules.substring(0, rules.indexOf(RULE_PREFIX)) + rule)) {
        server.waitForAlerts(Set.of(REJECTION_ALERT));
      }
    }

    assertThat(
            Pattern.compile("alert: (\\w+)").matcher(rules).results().map(match -> match.group(1)))
        .filteredOn(name -> !name.equals(CERTIFICATE_ALERT))
        .filteredOn(name -> !HistoryEndToEndTest.ALERTS.contains(name))
        .containsExactlyInAnyOrderElementsOf(testedAlerts);
  }

  @Test
  void certificateAlertFiresThirtyDaysBeforeTheExpiry() throws IOException {
    try (SecureGateway gateway = new SecureGateway()) {
      Instant expiry =
          NodeCredentials.read(gateway.cluster.getAuthority().getNodeDirectory()).getExpiry();
      String rule = extractRule(CERTIFICATE_ALERT);
      StringBuilder shiftedRules = new StringBuilder(rules);
      for (int dayCount : List.of(29, 31)) {
        long timeSeconds = expiry.minus(Duration.ofDays(dayCount)).getEpochSecond();
        shiftedRules.append(
            rule.replace(CERTIFICATE_ALERT, "DaysLeft" + dayCount)
                .replace("time()", Long.toString(timeSeconds)));
      }

      try (TestPrometheus server = new TestPrometheus(gateway.cluster, shiftedRules.toString())) {
        server.waitForAlerts(Set.of("DaysLeft29"));
      }
    }
  }

  private String extractRule(String alertName) {
    int start = rules.indexOf(RULE_PREFIX + alertName);
    int end = rules.indexOf(RULE_PREFIX, start + 1);
    return rules.substring(start, end < 0 ? rules.length() : end);
  }

  private void causeNodeFaults() throws IOException {
    LocalCluster processes = cluster.getProcesses();
    processes.killNode("store-3");
    expectAlerts("GenlockNodeDown", "GenlockShardsUnderReplicated");

    // The last node can commit nothing, and the gate gets no report of the sources.
    processes.killNode("store-2");
    expectAlerts("GenlockShardsUnavailable", "GenlockRollbackUnavailable");

    try (Stream<Path> files =
        Files.list(processes.getNode("store-3").getDataDirectory().resolve("data"))) {
      for (Path file : files.filter(file -> file.toString().endsWith(".log")).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, 100, 200, (byte) 0x55);
        Files.write(file, bytes);
      }
    }
    processes.startMissingNodes();
    firingAlerts.clear();
    expectAlerts("GenlockDiskFailure");
  }

  private void causeDataFaults(GenlockClient client) throws IOException {
    cluster.runForJson(
        "push", "prep_stats@1", formatRow(7, Instant.now().minus(Duration.ofHours(3)), 60));
    Path manifest = cluster.applyView("prep", "min");
    cluster.runForJson(
        "promote", "eta", manifest, "--model=v2", "--watch=10m", "--max-missing-fraction=0");
    cluster.runForJson("get", "eta", manifest, "restaurant_id=7");
    cluster.runForJson("generation", "stop", "prep@1", "--force");

    Path definitions = cluster.writeDefinitions("late", "s");
    Files.writeString(
        definitions,
        Files.readString(definitions)
            .replace("max_lag: never", "max_lag: 1s")
            .replace("columns:", "columns:\n      - {name: text, type: string}"));
    cluster.runForJson("apply", definitions, "--wait");
    SourceWriter writer = client.openWriter("late_stats", 1, null);
    try (WriterSession session = client.openSession(writer, "job")) {
      session.checkpoint(Map.of("0", 1L), null);
    }
    expectAlerts(
        "GenlockWatchExceeded",
        "GenlockStaleRateHigh",
        "GenlockRollbackUnavailable",
        "GenlockSourceLagging");

    // The lag alert shows that the source was scraped with 0 rejected records.
    try (WriterSession session = client.openSession(writer, "job")) {
      session.recordRejected("not JSON");
      session.checkpoint(Map.of("0", 2L), null);
    }
    expectAlerts(REJECTION_ALERT);

    for (int key = 0; key < 420; key++) {
      writer.write(
          List.of(
              Map.of(
                  "restaurant_id",
                  key,
                  "event_time",
                  Instant.now(),
                  "prep_seconds",
                  1.0,
                  "text",
                  "x".repeat(100_000))));
    }
    expectAlerts("GenlockMemoryLow");
  }

  /** Waits until {@code names} fire, together with the alerts of earlier faults that remain. */
  private void expectAlerts(String... names) {
    firingAlerts.addAll(List.of(names));
    testedAlerts.addAll(List.of(names));
    prometheus.waitForAlerts(firingAlerts);
  }
}
