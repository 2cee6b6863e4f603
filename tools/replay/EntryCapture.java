package dev.genlock.registry.state;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.control.NodeMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compiled into a release by {@code record-logs}: writes each log to a file, one entry a line. */
public final class EntryCapture {
  private static final String DIRECTORY = System.getenv("ENTRY_DIRECTORY");
  private static final Map<Object, String> NAMES_BY_OWNER = new WeakHashMap<>();
  private static final Map<String, Integer> LOG_COUNTS_BY_TEST = new HashMap<>();

  private EntryCapture() {}

  /** Captures an entry that a node applies. The nodes of a simulated cluster share one file. */
  public static synchronized void captureEntry(RegistryState state, LogEntry entry) {
    if (DIRECTORY == null || entry.command() instanceof Command.Barrier) {
      return;
    }
    String clusterId =
        state.getClusterId().isEmpty() && entry.command() instanceof Command.Initialize first
            ? first.clusterId()
            : state.getClusterId();
    boolean simulated = System.getenv("SIMULATED") != null;
    appendEntry(simulated ? "Simulation." + clusterId : getLogName(state), entry);
  }

  public static void captureCommand(Object host, long timeMicros, byte[] command) {
    captureCommand(host, timeMicros, new Command.CatalogCommand(command));
  }

  /** Captures a command for a {@code FakeHost}, after entries that create its three store nodes. */
  public static synchronized void captureCommand(Object host, long timeMicros, Command command) {
    if (!NAMES_BY_OWNER.containsKey(host)) {
      for (Command setup :
          List.of(
              createRecord(Command.Initialize.class, "cluster", 3, 2), createRegistration(3, 1))) {
        appendEntry(getLogName(host), new LogEntry(0, 0, timeMicros, setup));
      }
    }
    appendEntry(getLogName(host), new LogEntry(0, 0, timeMicros, command));
  }

  /** A {@code processId} above 1 is that of a restart, which knows its cluster. */
  public static Command createRegistration(int nodeCount, long processId) {
    Address address = new Address("localhost", 1);
    String cluster = processId > 1 ? "cluster" : null;
    return new Command.RegisterNodes(
        IntStream.range(0, nodeCount)
            .mapToObj(index -> "store-" + index)
            .map(
                id ->
                    createRecord(
                        NodeMessage.Register.class,
                        id, processId, cluster, id, id, address, address, 0L))
            .toList());
  }

  /** Truncates or pads {@code values} to the components that {@code type} has in this release. */
  private static <T> T createRecord(Class<T> type, Object... values) {
    Class<?>[] types =
        Stream.of(type.getRecordComponents()).map(RecordComponent::getType).toArray(Class[]::new);
    try {
      return type.getConstructor(types).newInstance(Arrays.copyOf(values, types.length));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String getLogName(Object owner) {
    return NAMES_BY_OWNER.computeIfAbsent(
        owner,
        _ -> {
          String test =
              Stream.of(new Throwable().getStackTrace())
                  .filter(frame -> frame.getClassName().matches("dev\\.genlock\\..*Test"))
                  .map(frame -> frame.getFileName().replace("java", frame.getMethodName()))
                  .reduce("Unknown", (_, caller) -> caller);
          return test + "-" + LOG_COUNTS_BY_TEST.merge(test, 1, Integer::sum);
        });
  }

  private static void appendEntry(String logName, LogEntry entry) {
    try {
      Files.writeString(
          Path.of(DIRECTORY, logName),
          Base64.getEncoder().encodeToString(entry.encode()) + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
