package dev.genlock.harness.command;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.ToolCommand;
import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.fault.Namespaces;
import dev.genlock.harness.verify.ClusterChange;
import dev.genlock.harness.verify.Fault;
import dev.genlock.harness.verify.Verification;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.launcher.cluster.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a local cluster under load and faults, in private namespaces where the machine has them. */
@Command(
    name = "verify",
    description = "Run real processes under load and faults, and check every promise.",
    sortOptions = false,
    subcommands = {CallCommand.class, CheckCommand.class})
public final class VerifyCommand implements ToolCommand {
  private static final int MAX_PRINTED_FAILURE_COUNT = 20;

  @Mixin ScenarioWorkload workload;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description =
          "After each fault has run once, overlapping faults follow until this time has passed. Default: the workload's.")
  @Nullable Integer durationSeconds;

  @Option(
      names = "--faults",
      paramLabel = "FAULT",
      split = ",",
      description = "Default: all of ${COMPLETION-CANDIDATES}.")
  @Nullable List<Fault> faults;

  @Option(
      names = "--changes",
      paramLabel = "CHANGE",
      split = ",",
      description =
          "The changes of the cluster to make. Default: none with --faults, and otherwise all of ${COMPLETION-CANDIDATES}.")
  @Nullable List<ClusterChange> changes;

  @Option(
      names = "--max-fault-duration",
      paramLabel = "SECONDS",
      description = "Default: ${DEFAULT-VALUE}.")
  int maxFaultSeconds = 8;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description =
          "A new directory for the logs and histories. Default: a temporary one, kept only after a failure.")
  @Nullable Path outputDirectory;

  @Option(
      names = "--delayed",
      description = "Give every keyspace delayed replicas first, as on 24 or more store nodes.")
  boolean hasDelayedReplicas;

  @Option(names = "--secure", description = "Run the local cluster with TLS and tokens.")
  boolean secure;

  @Option(names = NamespaceLauncher.OPTION, hidden = true)
  boolean inNamespaces;

  @Mixin Output output;
  @Spec CommandSpec specification;

  @Override
  public Integer call() throws IOException {
    WorkloadSpec spec =
        durationSeconds == null
            ? workload.readSpec()
            : workload.readSpec("measurement.duration_seconds=" + durationSeconds);
    if (maxFaultSeconds < 1) {
      throw GenlockException.invalidArgument(
          "--max-fault-duration must be positive, but is " + maxFaultSeconds);
    }
    if (inNamespaces) {
      return runVerification(spec, Objects.requireNonNull(outputDirectory), null);
    }
    Path directory = createDirectory();
    Optional<String> unsupportedReason = Namespaces.findUnsupportedReason();
    int exitCode =
        unsupportedReason.isPresent()
            ? runVerification(spec, directory, unsupportedReason.get())
            : runInNamespaces(directory);
    if (outputDirectory == null && exitCode == ExitCodes.SUCCESS) {
      Directories.deleteTree(directory);
    } else {
      output.printMessage("The logs and histories are in " + directory);
    }
    return exitCode;
  }

  private Path createDirectory() throws IOException {
    if (outputDirectory == null) {
      return Files.createTempDirectory("genlock-verify-");
    }
    if (Files.exists(outputDirectory)) {
      throw GenlockException.invalidArgument(
          "--output " + outputDirectory + " exists; name a new directory");
    }
    return Files.createDirectories(outputDirectory);
  }

  private int runInNamespaces(Path directory) throws IOException {
    List<String> jvmOptions =
        new ArrayList<>(Verification.createJvmOptions("-XX:MaxRAMPercentage=25"));
    jvmOptions.add("-Dorg.slf4j.simpleLogger.defaultLogLevel=error");
    List<String> arguments = outputDirectory == null ? List.of("--output=" + directory) : List.of();
    return NamespaceLauncher.repeatCommand(specification, jvmOptions, arguments, output, () -> {});
  }

  private int runVerification(WorkloadSpec spec, Path directory, @Nullable String unsupportedReason)
      throws IOException {
    List<ClusterChange> defaultChanges =
        faults == null ? List.of(ClusterChange.values()) : List.of();
    Verification.Report report =
        Verification.run(
            new Verification.Settings(
                spec,
                Objects.requireNonNullElse(faults, List.of(Fault.values())),
                Objects.requireNonNullElse(changes, defaultChanges),
                Duration.ofSeconds(maxFaultSeconds),
                secure,
                hasDelayedReplicas,
                directory,
                unsupportedReason),
            output::printMessage);
    output.printResult(report, () -> formatReport(report));
    return report.failures().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.REFUSED;
  }

  private static String formatReport(Verification.Report report) {
    StringBuilder text = new StringBuilder("Seed " + report.seed() + ": " + report.load() + "\n\n");
    for (Verification.RoundResult round : report.rounds()) {
      text.append(String.join("; ", round.faults()));
      text.append(
          "%n    %.1f s: %s%n".formatted(round.durationMillis() / 1e3, round.availability()));
      if (round.unconfirmedRefusalCount() > 0) {
        text.append(
            "    %d of the failed reads were of routes that are refused%n"
                .formatted(round.unconfirmedRefusalCount()));
      }
      round.loggedErrors().forEach(line -> text.append("    " + line + "\n"));
    }
    report
        .skippedFaults()
        .forEach((fault, reason) -> text.append("NOT INJECTED " + fault + ": " + reason + "\n"));
    return text + "\n" + formatVerdict(report.callCounts(), report.failures());
  }

  static String formatVerdict(Map<String, Long> callCounts, List<String> failures) {
    StringBuilder text = new StringBuilder();
    callCounts.forEach((outcome, count) -> text.append("%-48s %10d%n".formatted(outcome, count)));
    failures.stream()
        .limit(MAX_PRINTED_FAILURE_COUNT)
        .forEach(failure -> text.append("FAILED " + failure + "\n"));
    return text
        + "%d calls checked, %d failures"
            .formatted(
                callCounts.values().stream().mapToLong(count -> count).sum(), failures.size());
  }
}
