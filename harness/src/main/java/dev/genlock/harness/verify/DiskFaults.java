package dev.genlock.harness.verify;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.fault.Commands;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/** Tears a write or fails a sync inside a process, through the preloaded {@code disk-faults.c}. */
final class DiskFaults {
  static final String UNSUPPORTED_REASON = "it needs Linux and the C compiler cc";

  private static final String SOURCE_FILE = "disk-faults.c";
  private static final VarHandle STATE = ValueLayout.JAVA_INT.varHandle();
  private static final long KEEPS_SUFFIX_OFFSET = 4;
  private static final long TEAR_FRACTION_OFFSET = 8;
  private static final long PATTERN_OFFSET = 40;
  private static final long CONTROL_BYTES = PATTERN_OFFSET + 4096;

  /** The progress of a process's fault. The position of a constant is its number in C. */
  enum State {
    IDLE,
    TEAR_ARMED,
    TEARING,
    /** A part of the write is in the file, and the writing thread is blocked for good. */
    TORN,
    SYNC_ARMED,
    SYNC_PENDING,
    SYNC_FAILED,
    /** The data of the failed sync has been written again and synced. */
    REWRITTEN
  }

  private final Path library;
  private final Map<String, MemorySegment> controlsByProcessId = new ConcurrentHashMap<>();

  private DiskFaults(Path library) {
    this.library = library;
  }

  /** Builds the library in {@code directory}, if this machine can. */
  static Optional<DiskFaults> create(Path directory) throws IOException {
    Path source = Files.createDirectories(directory).resolve(SOURCE_FILE);
    try (InputStream input = DiskFaults.class.getResourceAsStream(SOURCE_FILE)) {
      Files.copy(Objects.requireNonNull(input), source);
    }
    try {
      Commands.run("sh", "-c", "test -d /proc/self/fd && cc --version");
    } catch (GenlockException unavailable) {
      return Optional.empty();
    }
    Path library = directory.resolve("disk-faults.so");
    Commands.run("cc", "-shared", "-fPIC", "-o", library.toString(), source.toString(), "-ldl");
    return Optional.of(new DiskFaults(library));
  }

  /** Adds the library to those that an earlier prefix preloads. */
  List<String> getCommandPrefix(String processId) {
    getControl(processId);
    return List.of(
        "env",
        "DISK_FAULT_FILE=" + library.resolveSibling(processId),
        "sh",
        "-c",
        "LD_PRELOAD=\"$0 $LD_PRELOAD\" exec \"$@\"",
        library.toString());
  }

  /** Keeps only a prefix or a suffix of the next write to a path that matches the glob. */
  void armTear(String processId, String pathPattern, RandomGenerator random) {
    MemorySegment control = getControl(processId);
    control.set(ValueLayout.JAVA_INT, KEEPS_SUFFIX_OFFSET, random.nextInt(2));
    control.set(ValueLayout.JAVA_DOUBLE, TEAR_FRACTION_OFFSET, random.nextDouble());
    control.setString(PATTERN_OFFSET, pathPattern);
    setState(processId, State.TEAR_ARMED);
  }

  /** Fails the sync of the next write to a path that matches the glob with EIO. */
  void armSyncFailure(String processId, String pathPattern) {
    getControl(processId).setString(PATTERN_OFFSET, pathPattern);
    setState(processId, State.SYNC_ARMED);
  }

  void disarmFault(String processId) {
    setState(processId, State.IDLE);
  }

  State getState(String processId) {
    return State.values()[(int) STATE.getVolatile(getControl(processId), 0L)];
  }

  @SuppressWarnings("EnumOrdinal")
  private void setState(String processId, State state) {
    STATE.setVolatile(getControl(processId), 0L, state.ordinal());
  }

  private MemorySegment getControl(String processId) {
    return controlsByProcessId.computeIfAbsent(processId, this::mapControlFile);
  }

  private MemorySegment mapControlFile(String processId) {
    try (FileChannel channel =
        FileChannel.open(library.resolveSibling(processId), CREATE_NEW, READ, WRITE)) {
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, CONTROL_BYTES, Arena.ofAuto());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
