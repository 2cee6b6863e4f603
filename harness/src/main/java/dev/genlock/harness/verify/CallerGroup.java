package dev.genlock.harness.verify;

import dev.genlock.client.ClientOptions;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.harness.history.HistoryClock;
import dev.genlock.harness.history.HistoryFile;
import dev.genlock.harness.history.Operation;
import dev.genlock.harness.scenario.Caller;
import dev.genlock.harness.scenario.DataSettings;
import dev.genlock.harness.scenario.Scenario;
import dev.genlock.harness.scenario.ScenarioSchema;
import dev.genlock.launcher.cluster.HttpCaller;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.EventLoop;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** The scenario's callers in this process, with their clients and their history file. */
public final class CallerGroup implements AutoCloseable {
  static final String GATEWAY_READER_ROLE = "http-reader";

  private static final Duration PHASE_TIMEOUT = Duration.ofSeconds(90);

  private final Settings settings;
  private final Scenario scenario;
  private final DataSettings dataSettings;
  private final HistoryFile historyFile;
  private final NettyNetwork network = new NettyNetwork();
  private final HttpCaller http;

  /**
   * The identity and connections of a group.
   *
   * @param name unique among the groups of a history
   * @param prefix starts the names of the scenario's definitions; equal in all groups of a history
   * @param clockUncertainty the largest error of {@code clock}
   */
  public record Settings(
      String name,
      String prefix,
      List<Address> storeAddresses,
      ClientOptions clientOptions,
      HistoryClock clock,
      Duration clockUncertainty,
      Path historyPath) {}

  /** Starts the readers and writers, which wait until an operator has created the definitions. */
  public CallerGroup(Settings settings, CallerLoad load) throws IOException {
    this.settings = settings;
    http = new HttpCaller(settings.clientOptions().credentials());
    scenario = new Scenario(new ScenarioSchema(settings.prefix()), load.toSettings());
    dataSettings = load.toDataSettings();
    historyFile = new HistoryFile(settings.historyPath(), settings.clockUncertainty().toNanos());
    for (int number = 1; number <= load.readerCount(); number++) {
      scenario.startReader(createCaller("reader-" + number, historyFile));
    }
    for (int number = 1; number <= load.writerCount(); number++) {
      scenario.startWriter(createCaller("writer-" + number, historyFile));
    }
  }

  /**
   * Starts the history's one operator, and returns when it has promoted the initial deployments.
   *
   * @param observer receives each of the operator's calls before the operator makes the next
   */
  public void startOperator(Consumer<Operation> observer) {
    awaitPhase(
        scenario.startOperator(createCaller("operator", historyFile.andThen(observer))),
        "the setup");
  }

  /**
   * Starts the history's one writer session, its loads, and the actors that replace, correct and
   * erase rows or write events, after the operator.
   */
  public void startPipelines() {
    scenario.startPipelines(createCaller("pipelines", historyFile));
    awaitPhase(
        scenario.startDataActors(role -> createCaller(role, historyFile), dataSettings),
        "the setup of the data views");
    awaitPhase(
        scenario.startEventActors(
            role -> createCaller(role, historyFile), dataSettings.erasureInterval()),
        "the setup of the event source");
  }

  public void startGatewayReader(URI gatewayUrl) {
    scenario.startGatewayReader(createCaller(GATEWAY_READER_ROLE, historyFile), http, gatewayUrl);
  }

  /** Ends the random calls, and makes those that must succeed when no fault is in force. */
  public void finish() {
    awaitPhase(scenario.finish(), "the final calls");
  }

  @Override
  public void close() throws IOException {
    http.close();
    network.close();
    historyFile.close();
  }

  private Caller createCaller(String role, Consumer<Operation> recorder) {
    String name = settings.name() + "-" + role;
    EventLoop loop = network.createLoop(name);
    GenlockClient client =
        GenlockClient.create(settings.storeAddresses(), settings.clientOptions(), network, loop);
    return new Caller(name, client, loop, settings.clock(), recorder);
  }

  private void awaitPhase(CompletableFuture<Void> phase, String name) {
    try {
      CompletableFuture.anyOf(phase, scenario.getCompletion())
          .orTimeout(PHASE_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
          .join();
    } catch (CompletionException error) {
      if (error.getCause() instanceof TimeoutException) {
        throw new GenlockException(
            ErrorCode.UNAVAILABLE,
            "%s of %s did not end within %d s"
                .formatted(name, settings.name(), PHASE_TIMEOUT.toSeconds()));
      }
      throw new GenlockException(
          ErrorCode.INTERNAL,
          "a caller of " + settings.name() + " failed: " + error.getCause(),
          error);
    }
  }
}
