package dev.genlock.cli;

import static dev.genlock.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.genlock.cli.command.Output;
import dev.genlock.core.definition.DefinitionChange;
import dev.genlock.core.image.GenerationState;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.protocol.admin.GarbageReply;
import dev.genlock.protocol.admin.RolloutReply;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Tests argument handling, exit codes and error output against a stub gateway. */
class GenlockTest {
  private record Request(String uri, String idempotencyKey, String body) {}

  @TempDir Path directory;
  private final List<Request> requests = new CopyOnWriteArrayList<>();
  private HttpServer gateway;
  private String urlOption;
  private volatile int replyStatus = 200;
  private volatile String replyBody = "{}";

  @BeforeEach
  void startGateway() throws IOException {
    gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.createContext(
        "/",
        exchange -> {
          try (exchange) {
            requests.add(
                new Request(
                    exchange.getRequestURI().toString(),
                    exchange.getRequestHeaders().getFirst("Idempotency-Key"),
                    new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
            exchange.sendResponseHeaders(replyStatus, 0);
            exchange.getResponseBody().write(replyBody.getBytes(UTF_8));
          }
        });
    gateway.start();
    urlOption = "--url=localhost:" + gateway.getAddress().getPort();
  }

  @AfterEach
  void stopGateway() {
    gateway.stop(0);
  }

  @Test
  void fullOutputDiskIsReportedWithoutAStackTrace() {
    Callable<Path> write = () -> Files.write(Path.of("/dev/full"), new byte[1]);
    StringWriter stderr = new StringWriter();

    int exitCode =
        Genlock.createCommandLine("status")
            .addSubcommand("write", CommandLine.Model.CommandSpec.wrapWithoutInspection(write))
            .setErr(new PrintWriter(stderr))
            .execute("write");

    new CommandResult(exitCode, "", stderr.toString()).assertFailure(1, "No space left on device");
  }

  @ParameterizedTest
  @CsvSource({
    "ROWS, push stats@1 https://example.invalid/rows.json",
    "PATH, apply file:///definitions.yaml",
    "MANIFEST, promote eta=s3://models/manifest.json",
    "MANIFEST, get eta=s3://models/manifest.json id=1",
    "--data-dir, cluster status --data-dir s3://cluster"
  })
  void urlIsRefusedAsAPath(String argumentName, String command) {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
    if (!command.matches("(training-set|cluster) .*")) {
      arguments.add(urlOption);
    }
    runCommand(arguments.toArray()).assertFailure(1, argumentName + " is the URL");
    assertThat(requests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "load stats@1 a.csv abfss://lake@account/rows",
        "load stats@1 s3:/bucket/rows",
        "load stats@1=gs://bucket/rows",
        "backup -o=gs:/backups/monday",
        "restore s3a://backups/monday",
        "training-set --manifest m --entities e -o o --source stats@1=hdfs://history"
      })
  void otherSchemeThanS3IsRefusedAsADataLocation(String command) {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
    if (!command.startsWith("training-set")) {
      arguments.add(urlOption);
    }
    runCommand(arguments.toArray()).assertFailure(1, "has the unsupported scheme");
    assertThat(requests).isEmpty();
  }

  @Test
  void resultThatCannotBeWrittenToStdoutIsAFailure() throws IOException {
    StringWriter stderr = new StringWriter();

    try (PrintWriter stdout = new PrintWriter("/dev/full", UTF_8)) {
      int exitCode =
          Genlock.createCommandLine("push")
              .setOut(stdout)
              .setErr(new PrintWriter(stderr))
              .execute("push", "stats@1", "{}", "--json", urlOption);

      new CommandResult(exitCode, "", stderr.toString()).assertFailure(3, "has run", "stdout");
    }
  }

  @Test
  void statusPrintsEachNoteAsOneLineWithoutEscapeCodes() {
    replyBody =
        """
        {"sources": [], "views": [], "deployments": [], "warnings": ["bad record\\u001b[2J\\nforged"],
         "cluster": {"store_nodes": [], "registry_nodes": [], "shards": {}}}""";

    assertThat(runCommand("status", urlOption).assertSuccess().stdout())
        .contains("bad record [2J forged");
  }

  @Test
  void urlInARowIsSent() {
    runCommand("push", "stats@1", " {\"link\": \"x=https://example.invalid\"}", urlOption);
    assertThat(requests).hasSize(1);
  }

  @Test
  void promotionPrintsItsWarnings() {
    var deployment = new RolloutReply.Deployment("eta", "m1", List.of(), null, null);
    replyBody =
        Output.MAPPER.writeValueAsString(
            new RolloutReply(7, List.of(deployment), List.of("deployment eta is unchanged")));

    assertThat(runCommand("promote", "eta=m1", urlOption).stdout())
        .contains("Warning: deployment eta is unchanged");
  }

  @Test
  void garbageCollectionSaysThatAViewHasNoMemoryOfItsOwn() {
    List<GarbageReply.Generation> generations =
        List.of(
            new GarbageReply.Generation("view", "plain", 1, 0, null, true, List.of()),
            new GarbageReply.Generation("view", "derived", 1, 2048, null, true, List.of()),
            new GarbageReply.Generation("source", "stats", 1, 0, null, true, List.of()));
    replyBody =
        Output.MAPPER.writeValueAsString(new GarbageReply(7, 2048, generations, 0, List.of()));

    assertThat(runCommand("gc", "--dry-run", urlOption).stdout())
        .containsPattern("plain@1 +in its source")
        .containsPattern("derived@1 +2.0 KiB")
        .containsPattern("stats@1 +0 B");
  }

  @Test
  void helpStatesTheLimitOfStoreNodes() {
    assertThat(runCommand("cluster", "up", "--help").stdout())
        .contains("Up to " + ClusterOptions.MAX_STORE_NODE_COUNT + ".");
  }

  @Test
  void everyCommandHasHelp() {
    assertHelpIsShown(Genlock.createCommandLine(), List.of());
  }

  @Test
  void pushNamesTheFileAndLineOfARefusedRow() throws IOException {
    Path first = Files.writeString(directory.resolve("first.json"), "[{}, {}]");
    Path second = Files.writeString(directory.resolve("second.jsonl"), "\uFEFF{}\r\n\r\n{}\r\n");
    String errorFormat =
        "{\"error\": {\"code\": \"INVALID_ARGUMENT\", \"message\": \"rows[%d]: field x\"}}";
    replyStatus = 400;

    replyBody = errorFormat.formatted(3);
    runCommand("push", "stats@1", first, second, urlOption)
        .assertFailure(1, "second.jsonl, line 3: field x");
    replyBody = errorFormat.formatted(1);
    runCommand("push", "stats@1", first, second, urlOption)
        .assertFailure(1, "first.json, line 1, rows[1]: field x");
  }

  @Test
  void pushDropsItsKeyOnlyIfThatKeyWasRefused() {
    String errorFormat = "{\"error\": {\"code\": \"OVERLOADED\", \"message\": \"%s\"}}";
    replyStatus = 429;

    replyBody = errorFormat.formatted("the registry has 1024 administrative requests pending");
    runCommand("push", "stats@1", "{}", urlOption);
    runCommand("push", "stats@1", "{}", "--overwrite", urlOption);
    assertThat(requests)
        .map(request -> request.idempotencyKey() != null)
        .containsExactly(true, true);

    requests.clear();
    replyBody =
        errorFormat.formatted("idempotency key \\\"k\\\": source stats has had 400000 writes");
    runCommand("push", "stats@1", "{}", urlOption);
    runCommand("push", "stats@1", "{}", "--overwrite", urlOption);
    assertThat(requests)
        .map(request -> request.idempotencyKey() != null)
        .containsExactly(true, false, true);
  }

  @Test
  void promotionThatMovesNoRouteIsNotReportedAsDone() {
    replyBody = "{\"epoch\": 7, \"deployments\": []}";

    assertThat(runCommand("promote", "prep@2", urlOption).assertSuccess().stdout())
        .startsWith("promote prep@2: no route changed.")
        .doesNotContain("done");
    assertThat(runCommand("promote", "prep@2", "--dry-run", urlOption).assertSuccess().stdout())
        .startsWith("promote prep@2: no route would change.");
  }

  @Test
  void planSendsEachDefinitionFileOfADirectoryOnce() throws IOException {
    Path root = directory.resolve("features");
    for (String name : List.of("b.yaml", "team/a.YML", "README.md", ".github/ci.yaml", ".b.yaml")) {
      Files.createDirectories(root.resolve(name).getParent());
      Files.writeString(root.resolve(name), "views: []");
    }
    replyBody =
        Output.MAPPER.writeValueAsString(new DefinitionsReply(7, List.of(), List.of(), 0, 0));

    runCommand("plan", root, root.resolve("b.yaml"), urlOption).assertSuccess();

    assertThat(Output.MAPPER.readTree(requests.getFirst().body()).findValuesAsString("name"))
        .containsExactly(root + "/b.yaml", root + "/team/a.YML");
    runCommand("plan", Files.createDirectory(root.resolve("empty")), urlOption)
        .assertFailure(1, "has no .yaml");
  }

  @Test
  void planAndApplyWarnWhenAnOwnerChanges() throws IOException {
    Path file = Files.writeString(directory.resolve("features.yaml"), "views: []");
    replyBody =
        Output.MAPPER.writeValueAsString(
            new DefinitionsReply(
                7,
                List.of(
                    new DefinitionsReply.Source(
                        "stats",
                        1,
                        "",
                        true,
                        createOwnerChange("data", null),
                        List.of(),
                        List.of())),
                List.of(createViewReply("taken", "pricing"), createViewReply("adopted", null)),
                0,
                0));

    CommandResult plan = runCommand("plan", file, urlOption).assertSuccess();
    assertThat(plan.stderr())
        .contains("owner of view taken would change from pricing to search", "source stats")
        .doesNotContain("adopted");
    assertThat(plan.stdout()).contains("~ view taken@1: updated", "owner: pricing -> search");
    assertThat(runCommand("apply", file, "--json", urlOption).assertSuccess().stderr())
        .contains("owner of view taken changed from pricing to search");
  }

  private static DefinitionsReply.View createViewReply(
      String name, @Nullable String previousOwner) {
    return new DefinitionsReply.View(
        name,
        1,
        "",
        false,
        GenerationState.READY,
        "stats@1",
        null,
        createOwnerChange(previousOwner, "search"),
        List.of(),
        0,
        null);
  }

  private static List<DefinitionChange> createOwnerChange(
      @Nullable String before, @Nullable String after) {
    return List.of(new DefinitionChange("owner", before, after, false));
  }

  @Test
  void truncatedJsonIsReportedWithoutParserInternals() {
    CommandResult result = runCommand("push", "stats@1", "{\"x\": 1", urlOption);

    result.assertFailure(1, "invalid JSON at line 1", "expected close marker");
    assertThat(result.stderr()).doesNotContain("REDACTED");
  }

  @Test
  void usageErrorsExitWith2AndSendNothing() {
    runCommand().assertFailure(2, "subcommand");
    runCommand("promot").assertFailure(2, "genlock promote");
    runCommand("rollback", urlOption).assertFailure(2, "DEPLOYMENT");
    runCommand("promote", "eta", urlOption).assertFailure(2, "DEPLOYMENT=MANIFEST", "'eta'");
    runCommand("promote", "eta=a", "eta=b", urlOption).assertFailure(2, "'eta' is named twice");
    runCommand("get", "prep@1", "7", urlOption).assertFailure(2, "KEY=VALUE", "'7'");

    assertThat(requests).isEmpty();
  }

  @Test
  void refusalExitsWith1AndIsPrintedAsJson() {
    replyStatus = 409;
    replyBody = "{\"error\":{\"code\":\"GENERATION_IN_USE\",\"message\":\"eta reads prep@1\"}}";

    CommandResult result = runCommand("generation", "stop", "prep@1", "--json", urlOption);

    result.assertFailure(1, "GENERATION_IN_USE: eta reads prep@1");
    assertThat(result.parseJson()).isEqualTo(Output.MAPPER.readTree(replyBody));
  }

  @Test
  void unknownOutcomeExitsWith3AndNamesTheKeyForARetry() {
    replyStatus = 503;
    replyBody = "{\"error\":{\"code\":\"OUTCOME_UNKNOWN\",\"message\":\"no leader\"}}";

    CommandResult result = runCommand("rollback", "eta", urlOption);

    assertThat(requests).hasSize(1);
    result.assertFailure(3, "--idempotency-key " + requests.getFirst().idempotencyKey());
  }

  @Test
  void stoppedGatewayExitsWith3() {
    gateway.stop(0);

    runCommand("status", urlOption).assertFailure(3, "cannot connect", "cluster up");
  }

  @Test
  void replyFromAnotherServerIsNotTakenForSuccess() {
    replyBody = "<html></html>";

    runCommand("gc", urlOption).assertFailure(3, "no Genlock reply");
  }

  @Test
  void pushSendsEveryRowFormatWithItsDigitsUnchanged() throws IOException {
    replyBody = "{\"row_count\":4}";
    Path lines =
        Files.writeString(directory.resolve("rows.jsonl"), "\uFEFF{\"a\":1}\r\n\r\n{\"a\":2}");

    runCommand(
            "push",
            "stats@1",
            lines,
            "[{\"a\":9007199254740993.5}]",
            "{\"rows\":[{\"a\":4}]}",
            urlOption)
        .assertSuccess();

    assertThat(requests.getFirst().body())
        .isEqualTo("{\"rows\":[{\"a\":1},{\"a\":2},{\"a\":9007199254740993.5},{\"a\":4}]}");
  }

  @Test
  void invalidInputFileIsNamedAndNothingIsSent() throws IOException {
    Path rows = Files.writeString(directory.resolve("rows.jsonl"), "{\"a\":1}\n{\"a\":}");

    runCommand("push", "stats@1", rows, urlOption).assertFailure(1, "rows.jsonl", "line 2");
    runCommand("promote", "eta", rows, urlOption).assertFailure(1, "rows.jsonl");
    runCommand("apply", directory.resolve("absent.yaml"), urlOption)
        .assertFailure(1, "absent.yaml");
    runCommand("apply", directory, urlOption).assertFailure(1, "has no .yaml");

    assertThat(requests).isEmpty();
  }

  @Test
  void initNeverOverwritesAFile() throws IOException {
    Path file = Files.writeString(directory.resolve("features.yaml"), "views: []");

    runCommand("init", file).assertFailure(1, "already exists");

    assertThat(file).hasContent("views: []");
  }

  @Test
  void clusterUpNamesAPortThatIsInUseAndCreatesNoCluster() throws IOException {
    int basePort = ClusterOptions.DEFAULT.withFreeBasePort().basePort();
    try (ServerSocket _ = new ServerSocket(basePort, 1, InetAddress.getLoopbackAddress())) {
      runCommand("cluster", "up", "--data-dir", directory, "--base-port", basePort)
          .assertFailure(1, "port " + basePort);
    }

    runCommand("cluster", "status", "--data-dir", directory).assertFailure(1, "holds no cluster");
  }

  @Test
  void serverRefusesInvalidOptionsBeforeItStarts() {
    runCommand("server", "--role=store", "--data-dir", directory).assertFailure(2, "--registry");
    runCommand("server", "--role=gateway", "--stores=localhost").assertFailure(2, "host:port");
    runCommand("server", "--role=gateway", "--memory=lots").assertFailure(2, "--memory", "lots");
    runCommand("server", "--role=gateway", "--memory=1.5m").assertFailure(1, "--memory", "1.5 MiB");
    runCommand("server", "--role=gateway", "--host=0.0.0.0").assertFailure(1, "--insecure");
    runCommand("server", "--role=store", "--zone=").assertFailure(1, "--zone is empty");

    assertThat(directory).isEmptyDirectory();
  }

  private static void assertHelpIsShown(CommandLine command, List<String> path) {
    Object[] arguments = Stream.concat(path.stream(), Stream.of("--help")).toArray();
    assertThat(runCommand(arguments).assertSuccess().stdout())
        .contains("genlock " + String.join(" ", path));
    command
        .getSubcommands()
        .forEach(
            (name, subcommand) ->
                assertHelpIsShown(
                    subcommand, Stream.concat(path.stream(), Stream.of(name)).toList()));
  }
}
