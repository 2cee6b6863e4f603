package dev.genlock.harness.command;

import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.bench.Peer;
import dev.genlock.harness.echo.EchoPeer;
import dev.genlock.harness.valkey.ValkeyPeer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select and tune the system that the benchmark compares with. */
final class PeerOptions {
  private enum PeerName {
    VALKEY,
    ECHO
  }

  @Option(
      names = "--peer",
      paramLabel = "valkey|echo",
      description = "Then measure Valkey Cluster, or servers that only answer, on the same CPUs.")
  private @Nullable PeerName peerName;

  @Option(names = "--peer-only", description = "Measure only the peer.")
  private boolean peerOnly;

  @Option(
      names = "--peer-server",
      paramLabel = "FILE",
      description = "The peer's program. Default: valkey-server or redis-server on PATH.")
  private @Nullable Path server;

  @Option(
      names = "--peer-shards",
      paramLabel = "N",
      description = "The peer's primaries, each with two replicas. Default: server CPUs / 3.")
  private int shardCount;

  @Option(
      names = "--peer-config",
      paramLabel = "NAME=VALUE",
      description = "A setting of the peer's servers, for example io-threads=2. Repeatable.")
  private List<String> settings = new ArrayList<>();

  boolean isPeerOnly() {
    return peerOnly;
  }

  @Nullable Peer createPeer(boolean secure) {
    if (peerName == null) {
      return null;
    }
    if (peerName == PeerName.ECHO) {
      return new EchoPeer();
    }
    Path program =
        Optional.ofNullable(server)
            .or(ValkeyPeer::findServer)
            .orElseThrow(
                () ->
                    GenlockException.invalidArgument(
                        "valkey-server is not on PATH; install it (conda-forge has valkey-server),"
                            + " or give --peer-server"));
    return new ValkeyPeer(program, shardCount, settings, secure);
  }
}
