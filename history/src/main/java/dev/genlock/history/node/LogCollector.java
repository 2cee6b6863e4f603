package dev.genlock.history.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.history.file.Block;
import dev.genlock.history.file.Tables;
import dev.genlock.history.log.ReadResolver;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.LoggedReadCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the reads that clients have logged from the store nodes to the log tables. Thread-safe. */
final class LogCollector {
  private static final Logger LOG = LoggerFactory.getLogger(LogCollector.class);

  private final ClusterFeed feed;
  private final HistoryWriter writer;
  private final HistoryMetrics metrics;

  /** By the ids of the manifests that this process has appended. */
  private final Map<String, ReadResolver> resolvers = new ConcurrentHashMap<>();

  LogCollector(ClusterFeed feed, HistoryWriter writer, HistoryMetrics metrics) {
    this.feed = feed;
    this.writer = writer;
    this.metrics = metrics;
  }

  /** Collects one reply of a store node. Returns whether it has more. */
  boolean collectReads(String nodeId) throws InterruptedException {
    writer.awaitSpace();
    ClientReply.ReadLog reply =
        feed.getReadLog(
            nodeId,
            new ClientRequest.GetReadLog(
                writer.getLogPosition(nodeId),
                writer.getPublishedIndex().logPositions().getOrDefault(nodeId, 0L)));
    metrics.droppedVectors.increment((double) reply.droppedVectorCount());
    Map<String, List<Block>> blocks = new HashMap<>();
    for (ClientRequest.RouteLog route : reply.routes()) {
      try {
        List<Block> converted = convertReads(route, getResolver(route.key().manifestId()));
        blocks
            .computeIfAbsent(Tables.getLogTable(route.key().deployment()), _ -> new ArrayList<>())
            .addAll(converted);
        metrics.loggedVectors.increment(route.vectorCount());
      } catch (RuntimeException e) {
        if (e instanceof GenlockException error && error.getCode().isRetryable()) {
          throw e;
        }
        // The message could quote a key.
        LOG.warn(
            "Dropped malformed reads of deployment {}: {}",
            route.key().deployment(),
            e.getClass().getName());
        metrics.droppedVectors.increment(route.vectorCount());
      }
    }
    writer.appendLog(blocks, nodeId, reply.position());
    return !reply.isLast();
  }

  private ReadResolver getResolver(String manifestId) throws InterruptedException {
    ReadResolver resolver = resolvers.get(manifestId);
    if (resolver == null) {
      Manifest manifest = feed.callAdmin(new AdminRequest.GetManifest(manifestId));
      writer.append(
          Map.of(
              Tables.MANIFESTS,
              List.of(new Block(manifestId.hashCode(), 0, manifest.toJson().getBytes(UTF_8)))),
          List.of());
      resolver = new ReadResolver(manifest);
      resolvers.put(manifestId, resolver);
    }
    return resolver;
  }

  private static List<Block> convertReads(ClientRequest.RouteLog route, ReadResolver resolver) {
    List<Block> blocks = new ArrayList<>();
    for (ByteBuffer input = ByteBuffer.wrap(route.reads()); input.hasRemaining(); ) {
      blocks.add(resolver.convertRead(LoggedReadCodec.decodeRead(input)));
    }
    return blocks;
  }
}
