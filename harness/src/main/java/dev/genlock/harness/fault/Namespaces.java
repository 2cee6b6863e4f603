package dev.genlock.harness.fault;

import dev.genlock.core.error.GenlockException;
import dev.genlock.launcher.cluster.NodeHosts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Private networks and disks for the processes of a run. This process must have been started under
 * {@link #UNSHARE_COMMAND}, which needs no privilege and hides every change from the machine. Its
 * own network namespace routes between one namespace for each other process, and drops packets to
 * partition them. The kernel removes all of it when this process exits.
 */
public final class Namespaces implements NodeHosts {
  /** Runs the command that follows it as process 1 of new namespaces. */
  public static final List<String> UNSHARE_COMMAND =
      List.of(
          "unshare",
          "--user",
          "--map-root-user",
          "--net",
          "--mount",
          "--pid",
          "--fork",
          "--kill-child",
          "--mount-proc");

  private static final String ROUTER_HOST = "10.213.0.1";
  private static final String DISK_SIZE = "size=4g";
  private static final String FILLER_FILE_NAME = "filler";
  private static final int FILLER_BYTES = 4 << 20;
  private static final int MIN_BURST_BYTES = 4 << 10;
  private static final int BURSTS_PER_SECOND = 100;

  // The ip command is often in a directory that only root has on its path.
  private static final String SHELL_PREAMBLE = "PATH=$PATH:/usr/sbin:/sbin; ";
  private static final String SET_UP_ROUTER =
      "mount -t tmpfs tmpfs /run; ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward";
  private static final String ADD_HOST =
      """
      ip netns add $1
      ip link add to-$1 type veth peer name eth0 netns $1
      ip address add $3 peer $2 dev to-$1
      ip link set to-$1 up
      nsenter --net=/run/netns/$1 sh -ec "ip link set lo up; ip address add $2 peer $3 dev eth0
        ip link set eth0 up; ip route add default via $3"
      """;

  /** The connection is refused at once, unless this machine drops forwarded packets. */
  private static final String PROBE =
      """
      add_host first 10.213.0.2 $1
      add_host second 10.213.0.3 $1
      nsenter --net=/run/netns/first timeout 5 bash -c '</dev/tcp/10.213.0.3/9' 2>/dev/null ||
        [ $? = 1 ] || { echo no packet passes between two namespaces; exit 1; }
      ip rule add from 10.213.0.2 blackhole
      """;

  private final Map<String, String> hosts = new LinkedHashMap<>();
  private int nextRulePriority = 1;

  /** Returns why this machine cannot run a process under {@link #UNSHARE_COMMAND}, if it cannot. */
  public static Optional<String> findUnsupportedReason() {
    List<String> command = new ArrayList<>(UNSHARE_COMMAND);
    String script = SET_UP_ROUTER + "\nadd_host() {\n" + ADD_HOST + "}\n" + PROBE;
    command.addAll(createShellCommand(script, ROUTER_HOST));
    try {
      Commands.run(command.toArray(String[]::new));
      return Optional.empty();
    } catch (GenlockException error) {
      String message = error.getMessage();
      return Optional.of(
          "it needs Linux user namespaces, unshare, nsenter and ip: "
              + message.substring(message.lastIndexOf("' failed: ") + "' failed: ".length()));
    }
  }

  public Namespaces() {
    // Outside the namespaces, the scripts would change the machine's own mounts and routes.
    if (ProcessHandle.current().pid() != 1
        || !Commands.run(createShellCommand("ip -o link show up").toArray(String[]::new))
            .isBlank()) {
      throw new IllegalStateException("this process was not started under " + UNSHARE_COMMAND);
    }
    runScript(SET_UP_ROUTER);
  }

  /** Returns the address of a process's network namespace, which the first call creates. */
  @Override
  public synchronized String getHost(String processId) {
    return hosts.computeIfAbsent(
        processId,
        _ -> {
          String host = "10.213.0." + (hosts.size() + 2);
          runScript(ADD_HOST, processId, host, ROUTER_HOST);
          return host;
        });
  }

  @Override
  public List<String> getCommandPrefix(String processId) {
    getHost(processId);
    return List.of("nsenter", "--net=/run/netns/" + processId);
  }

  /** Drops the packets from {@code senders} to {@code receivers}, until the result is run. */
  public Runnable dropPackets(List<String> senders, List<String> receivers) {
    int priority = nextRulePriority++;
    StringBuilder rules = new StringBuilder();
    for (String sender : senders) {
      for (String receiver : receivers) {
        rules.append(
            "ip rule $1 priority %d from %s to %s blackhole\n"
                .formatted(priority, getHost(sender), getHost(receiver)));
      }
    }
    runScript(rules.toString(), "add");
    return () -> runScript(rules.toString(), "del");
  }

  /** Drops all packets to and from a process, this process's too, until the result is run. */
  public Runnable dropAllPackets(String processId) {
    // Packets for this namespace's own address are delivered before any rule, so the sender drops
    // them.
    String rules =
        """
        nsenter --net=/run/netns/$2 ip rule $1 priority 1 blackhole
        ip rule $1 priority $4 to $3 blackhole
        """;
    String priority = Integer.toString(nextRulePriority++);
    runScript(rules, "add", processId, getHost(processId), priority);
    return () -> runScript(rules, "del", processId, getHost(processId), priority);
  }

  /** Caps each direction of a process's link, with a FIFO queue of {@code queueMillis}. */
  public void capLink(String processId, double megabitsPerSecond, int queueMillis) {
    long bitsPerSecond = Math.round(megabitsPerSecond * 1e6);
    runScript(
        """
        tc qdisc add dev to-$1 root tbf rate $2 burst $3 latency $4
        nsenter --net=/run/netns/$1 tc qdisc add dev eth0 root tbf rate $2 burst $3 latency $4
        """,
        processId,
        bitsPerSecond + "bit",
        Long.toString(Math.max(MIN_BURST_BYTES, bitsPerSecond / Byte.SIZE / BURSTS_PER_SECOND)),
        queueMillis + "ms");
  }

  /** Mounts a file system in memory, which can be filled without harm to the machine. */
  public void mountDisk(Path directory) {
    runScript(
        "mkdir -p \"$1\"; mount -t tmpfs -o $2 tmpfs \"$1\"", directory.toString(), DISK_SIZE);
  }

  /** Leaves no free block on a disk from {@link #mountDisk}, until the result is run. */
  public Runnable fillDisk(Path directory) {
    Path filler = directory.resolve(FILLER_FILE_NAME);
    try {
      long usedBytes =
          Files.getFileStore(directory).getTotalSpace()
              - Files.getFileStore(directory).getUnallocatedSpace();
      runScript(
          "mount -o remount,size=$2 \"$1\"",
          directory.toString(),
          Long.toString(usedBytes + 8L * FILLER_BYTES));
      while (Files.getFileStore(directory).getUnallocatedSpace() > 0) {
        appendFiller(filler);
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return () ->
        runScript(
            "rm \"$3\"; mount -o remount,$2 \"$1\"",
            directory.toString(),
            DISK_SIZE,
            filler.toString());
  }

  private static void appendFiller(Path filler) throws IOException {
    try {
      Files.write(
          filler, new byte[FILLER_BYTES], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException error) {
      if (Files.getFileStore(filler.getParent()).getUnallocatedSpace() >= FILLER_BYTES) {
        throw error;
      }
    }
  }

  private static void runScript(String script, String... arguments) {
    Commands.run(createShellCommand(script, arguments).toArray(String[]::new));
  }

  private static List<String> createShellCommand(String script, String... arguments) {
    return Stream.concat(
            Stream.of("sh", "-ec", SHELL_PREAMBLE + script, "sh"), Stream.of(arguments))
        .toList();
  }
}
