package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.write.ShardWriteQueue;
import dev.genlock.client.write.WriteBuffer;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.protocol.admin.WriterReply;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.transport.Connection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteTest extends ClientFixture {
  private final List<AdminRequest.CheckpointWriter> checkpoints = new ArrayList<>();

  private SourceWriter openWriter() {
    return awaitResult(connect().openWriterAsync("orders", 1, null));
  }

  private Map<String, Object> createRow(long key, long futureSeconds) {
    Instant eventTime = Timestamps.toInstant(loop.getTrueTimeMicros()).plusSeconds(futureSeconds);
    return Map.of("restaurant_id", key, "event_time", eventTime, "amount", 1.0);
  }

  private List<Map<String, Object>> createRows(int count) {
    return LongStream.range(0, count).mapToObj(key -> createRow(key, 0)).toList();
  }

  /** Returns the keys that a node saved, after checking that each went to its own shard. */
  private List<Long> listSavedKeys(String nodeId) {
    List<Long> keys = new ArrayList<>();
    for (ClientRequest.Write write : getNode(nodeId).savedWrites) {
      for (RowBlockReader rows = new RowBlockReader(write.rows()); rows.next(); ) {
        long key = LittleEndian.getLong(write.rows(), rows.getKeyOffset());
        Keyspace keyspace = cluster.keyspaces.get(FakeCluster.INT64_KEYSPACE);
        assertThat(write.shardId()).isEqualTo(keyspace.getShardId(KeyHash.computeInt64(key)));
        keys.add(key);
      }
    }
    return keys;
  }

  private WriterSession openSession(ErrorCode writeRefusal) {
    cluster.script =
        body -> {
          if (body instanceof ClientRequest.Admin admin) {
            Object reply = new WriterReply(cluster.epoch, 4, Map.of("p0", 10L), null);
            if (AdminCodec.decodeRequest(admin.request()).request()
                instanceof AdminRequest.CheckpointWriter checkpoint) {
              checkpoints.add(checkpoint);
              reply = new EpochReply(cluster.epoch);
            }
            return new ClientReply.Admin(AdminCodec.encodeReply(reply));
          }
          return body instanceof ClientRequest.Write && writeRefusal != null
              ? new ClientReply.Failure(writeRefusal, "refused", cluster.epoch)
              : null;
        };
    SourceWriter writer = openWriter();
    return awaitResult(client.openSessionAsync(writer, "flink"));
  }

  @Test
  void writeRequiresTheEpochOfAnOwnChangeButNotThatOfAPing() {
    SourceWriter writer = openWriter();
    long openedEpoch = cluster.epoch++;
    loop.runForMillis(1000);
    assertThat(client.getEpoch()).isEqualTo(cluster.epoch);

    awaitResult(writer.writeAsync(createRows(1)));
    client.requireEpoch(cluster.epoch);
    awaitResult(writer.writeAsync(createRows(1)));

    assertThat(Stream.of("a", "b", "c").flatMap(id -> getNode(id).savedWrites.stream()))
        .extracting(ClientRequest.Write::epoch)
        .containsExactly(openedEpoch, cluster.epoch);
  }

  @Test
  void writeCompletesAlthoughEveryReplyOutlastsTheFirstAttempt() {
    SourceWriter writer = openWriter();
    cluster.nodes.values().forEach(node -> node.replyDelayMillis = 7000);

    assertThat(loop.runUntilDone(writer.writeAsync(createRows(1)))).isCompleted();
  }

  @Test
  void loadSendsOneMessageToEachShardBeforeTheFirstReply() {
    SourceWriter writer = openWriter();
    getNode("a").replyDelayMillis = 400;

    CompletableFuture<Void> load =
        writer.writeAsync(createRows(60_000), ClientRequest.WriteKind.LOAD);
    loop.runForMillis(300);

    assertThat(getNode("a").savedWrites)
        .extracting(ClientRequest.Write::shardId)
        .isNotEmpty()
        .doesNotHaveDuplicates();
    awaitResult(load);
    assertThat(listSavedKeys("a")).hasSize(60_000);
  }

  @Test
  void splitsALargeCallIntoBoundedMessagesPerShard() {
    awaitResult(openWriter().writeAsync(createRows(30_000)));

    assertThat(listSavedKeys("a").stream().sorted().toList())
        .isEqualTo(LongStream.range(0, 30_000).boxed().toList());
    assertThat(getNode("a").savedWrites)
        .hasSizeBetween(6, 8)
        .allMatch(write -> write.rows().length <= ShardWriteQueue.MAX_MESSAGE_BYTES + 16);
  }

  @Test
  void attributesSupersededRowsToTheCallsThatSharedAMessage() {
    SourceWriter writer = openWriter();
    getNode("a").floorMicros = client.getClusterTimeMicros() - 60_000_000;

    List<CompletableFuture<WriteResult>> writes =
        LongStream.range(0, 30)
            .mapToObj(
                key ->
                    writer.writeAndCountAsync(
                        List.of(createRow(key, 0), createRow(key + 100, key % 3 == 0 ? -120 : 0))))
            .toList();

    for (int key = 0; key < writes.size(); key++) {
      assertThat(awaitResult(writes.get(key))).isEqualTo(new WriteResult(2, key % 3 == 0 ? 1 : 0));
    }
    assertThat(getNode("a").savedWrites).hasSize(2);
  }

  @Test
  void coalescesConcurrentCallsOfDifferentSources() {
    cluster.addSource(createSource("refunds", ORDERS.entities().get(0), null));
    SourceWriter orders = openWriter();
    SourceWriter refunds = awaitResult(client.openWriterAsync("refunds", 1, null));

    LongStream.range(0, 100)
        .mapToObj(key -> (key % 2 == 0 ? orders : refunds).writeAsync(List.of(createRow(key, 0))))
        .toList()
        .forEach(this::awaitResult);

    assertThat(listSavedKeys("a")).hasSize(100);
    assertThat(getNode("a").savedWrites).hasSize(2);
  }

  @Test
  void sendsTheRowsOfACostlySourceInMessagesOfTheirOwn() {
    cluster.addSource(createSource("refunds", ORDERS.entities().get(0), null));
    getNode("a").costlySourceId = cluster.sources.get("refunds").id();
    SourceWriter orders = openWriter();
    SourceWriter refunds = awaitResult(client.openWriterAsync("refunds", 1, null));

    LongStream.range(0, 100)
        .mapToObj(key -> (key % 2 == 0 ? orders : refunds).writeAsync(List.of(createRow(key, 0))))
        .toList()
        .forEach(this::awaitResult);

    assertThat(listSavedKeys("a")).hasSize(100).doesNotHaveDuplicates();
    assertThat(getNode("a").savedWrites)
        .extracting(ClientRequest.Write::sharesQueue)
        .containsExactlyInAnyOrder(true, true, false, false);
  }

  @Test
  void beginsTheRestoreOfACostlySourceWithSmallMessages() {
    getNode("a").replyDelayMillis = 3000;

    restoreCostlyRows(2000);

    assertThat(listSavedKeys("a")).hasSize(2000);
    assertThat(getNode("a").savedWrites).allMatch(write -> write.rows().length < 5000);
  }

  @Test
  void restoresACostlySourceWhoseShardSavesFourRowsPerSecond() {
    getNode("a").rowServiceNanos = 250_000_000;

    restoreCostlyRows(400);

    assertThat(listSavedKeys("a")).hasSize(400).doesNotHaveDuplicates();
  }

  private void restoreCostlyRows(int rowCount) {
    SourceGeneration source = cluster.sources.get("orders");
    getNode("a").costlySourceId = source.id();
    openWriter();
    RowBlockWriter block = new RowBlockWriter();
    SourceRowEncoder encoder = new SourceRowEncoder(source.definition());
    for (long key = 0; key < rowCount; key++) {
      encoder.appendTo(block, source.id(), createRow(key, 0), 0);
    }

    awaitResult(
        client.writeBlockAsync(
            source.keyspaceId(), block.toByteArray(), ClientRequest.WriteKind.RESTORE, null));
  }

  @Test
  void sendsLaterCallsWhileEarlierOnesAwaitTheirCommit() {
    SourceWriter writer = openWriter();
    awaitResult(writer.writeAsync(List.of(createRow(1, 0))));
    getNode("a").replyDelayMillis = 100;

    for (int call = 0; call < 6; call++) {
      var unused = writer.writeAsync(List.of(createRow(1, 0)));
      loop.runForMillis(3);
    }

    assertThat(getNode("a").savedWrites).hasSize(7);
  }

  @Test
  void sendsNothingIfOneRowIsInvalid() {
    SourceWriter writer = openWriter();
    loop.wallClockErrorMicros = TimeUnit.HOURS.toMicros(1);
    Map<String, Object> wrongType = new HashMap<>(createRow(2, 0));
    wrongType.put("amount", "many");

    for (Map<String, Object> invalid : List.of(wrongType, createRow(2, 301))) {
      CompletableFuture<Void> write = writer.writeAsync(List.of(createRow(1, 299), invalid));
      assertThat(awaitFailure(write, ErrorCode.INVALID_ARGUMENT)).hasMessageStartingWith("rows[1]");
    }

    loop.runForMillis(10);
    assertThat(cluster.listRequests(ClientRequest.Write.class)).isEmpty();
  }

  @Test
  void refusesAWriterWithAnotherRevision() {
    connect();
    awaitFailure(client.openWriterAsync("zones", 1, null), ErrorCode.SOURCE_REVISION_MISMATCH);
    awaitFailure(client.openWriterAsync("zones", 1, "job-8"), ErrorCode.SOURCE_REVISION_MISMATCH);
    awaitFailure(client.openWriterAsync("orders", 1, "job-7"), ErrorCode.SOURCE_REVISION_MISMATCH);
    assertThat(awaitResult(client.openWriterAsync("zones", 1, "job-7")).getSource().number())
        .isOne();
  }

  @Test
  void repeatsTheSameBytesAtANewPrimary() {
    SourceWriter writer = openWriter();
    cluster.setReaders(1, "b");
    cluster.setReaders(2, "b");
    CompletableFuture<Void> write = writer.writeAsync(createRows(1));
    loop.runForMillis(3000);
    assertThat(write).isNotDone();

    cluster.publish();
    awaitResult(write);

    assertThat(listSavedKeys("b")).containsExactly(0L);
    byte[] saved = getNode("b").savedWrites.get(0).rows();
    assertThat(cluster.listRequests(ClientRequest.Write.class))
        .hasSizeBetween(2, 30)
        .allMatch(attempt -> Arrays.equals(attempt.rows(), saved));
  }

  @Test
  void pingsTheHomeWhenAWriteIsRefusedByAFormerPrimary() {
    SourceWriter writer = openWriter();
    cluster.setReaders(1, "b");
    cluster.setReaders(2, "b");
    int pingCount = cluster.listRequests(ClientRequest.Ping.class).size();
    CompletableFuture<Void> write = writer.writeAsync(createRows(1));
    loop.runForMillis(10);

    assertThat(write).isNotDone();
    assertThat(cluster.listRequests(ClientRequest.Ping.class)).hasSizeGreaterThan(pingCount);
  }

  @Test
  void learnsOfANewPrimaryThatItsIsolatedHomeCannotReport() {
    SourceWriter writer = openWriter();
    FakeNode metadataNode = findMetadataNode();
    String successorId = metadataNode.id.equals("b") ? "c" : "b";
    metadataNode.isolatedAtEpoch = cluster.epoch;
    cluster.setReaders(1, successorId);
    cluster.setReaders(2, successorId);
    CompletableFuture<Void> write = writer.writeAsync(createRows(10));
    loop.runForMillis(1000);
    assertThat(findMetadataNode()).isSameAs(metadataNode);

    cluster.publish();
    loop.runForMillis(210);

    assertThat(write).isCompleted();
    assertThat(client.findHomeAddress()).isNotEqualTo(metadataNode.getAddress());
  }

  @Test
  void leavesAPausedPrimaryAsSoonAsItIsReplaced() {
    SourceWriter writer = openWriter();
    getNode("a").silent = true;
    CompletableFuture<Void> write = writer.writeAsync(createRows(10));
    loop.runForMillis(2000);

    cluster.setReaders(1, "b");
    cluster.setReaders(2, "b");
    cluster.publish();
    loop.runForMillis(1);

    assertThat(write).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsMessagesInTheirOrder(boolean isConnectionClosed) {
    SourceWriter writer = openWriter();
    Keyspace keyspace = cluster.keyspaces.get(FakeCluster.INT64_KEYSPACE);
    List<Long> keys =
        LongStream.range(0, 100)
            .filter(key -> keyspace.getShardId(KeyHash.computeInt64(key)) == 1)
            .limit(5)
            .boxed()
            .toList();
    getNode("a").silent = true;
    for (long key : keys) {
      assertThat(writer.writeAsync(List.of(createRow(key, 0)))).isNotDone();
      loop.runForMillis(50);
    }

    if (isConnectionClosed) {
      List.copyOf(getNode("a").connections).forEach(Connection::close);
      loop.runForMillis(5);
    }
    cluster.setReaders(1, "b");
    cluster.publish();
    loop.runForMillis(3000);

    assertThat(listSavedKeys("b")).isEqualTo(keys);
  }

  @Test
  void reassignsRowsWhenTheKeyspaceAppearsLate() {
    Keyspace keyspace = cluster.keyspaces.remove(FakeCluster.INT64_KEYSPACE);
    CompletableFuture<Void> write = openWriter().writeAsync(createRows(50));
    loop.runForMillis(200);

    cluster.keyspaces.put(keyspace.id(), keyspace);
    cluster.publish();
    awaitResult(write);

    assertThat(listSavedKeys("a")).hasSize(50);
  }

  @Test
  void reportsAnUnknownOutcomeAtTheDeadline() {
    SourceWriter writer = openWriter();
    getNode("a").silent = true;

    assertThat(awaitFailure(writer.writeAsync(createRows(1)), ErrorCode.OUTCOME_UNKNOWN))
        .hasMessageContaining("within 30s");
  }

  @Test
  void doesNotFailACallForTheRowsOfAnother() {
    SourceWriter writer = openWriter();
    byte[] invalidBlock = writer.encodeRows(createRows(1), writer.reserveCreatedTimes(1));
    LittleEndian.putInt(invalidBlock, 0, 999);
    cluster.script =
        body ->
            body instanceof ClientRequest.Write write && LittleEndian.getInt(write.rows(), 0) == 999
                ? new ClientReply.Failure(ErrorCode.NOT_FOUND, "no table 999", 0)
                : null;

    CompletableFuture<Void> invalid =
        client.writeBlockAsync(
            FakeCluster.INT64_KEYSPACE, invalidBlock, ClientRequest.WriteKind.PUSH, null);
    CompletableFuture<Void> valid = writer.writeAsync(createRows(1));

    awaitFailure(invalid, ErrorCode.NOT_FOUND);
    awaitResult(valid);
    assertThat(listSavedKeys("a")).containsExactly(0L);
  }

  @Test
  void ordersEqualEventTimesByCallEvenWhenTheWallClockStepsBack() {
    SourceWriter writer = openWriter();
    List<Map<String, Object>> rows = createRows(1);
    awaitResult(writer.writeAsync(rows));
    loop.wallClockErrorMicros = -100_000;
    awaitResult(writer.writeAsync(rows));

    int rowOffset = RowBlockWriter.ENTRY_HEADER_SIZE + Long.BYTES;
    assertThat(getNode("a").savedWrites)
        .extracting(write -> RowHeader.getCreatedTimeMicros(write.rows(), rowOffset))
        .hasSize(2)
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void refusesWritesWhileItsBufferIsFull() {
    SourceWriter writer = openWriter();
    getNode("a").silent = true;
    byte[] block = writer.encodeRows(createRows(25_000), writer.reserveCreatedTimes(1));
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    for (long total = 0; total <= WriteBuffer.MAX_BYTES; total += block.length) {
      writes.add(
          client.writeBlockAsync(
              FakeCluster.INT64_KEYSPACE, block, ClientRequest.WriteKind.LOAD, null));
    }

    awaitFailure(writes.remove(writes.size() - 1), ErrorCode.OVERLOADED);
    getNode("a").silent = false;
    writes.forEach(this::awaitResult);
    awaitResult(writer.writeAsync(createRows(25_000)));
  }

  @Test
  void checkpointsOnlyAfterTheEarlierWritesAreSaved() {
    WriterSession session = openSession(null);
    assertThat(session.getResumePositions()).isEqualTo(Map.of("p0", 10L));
    getNode("a").kill();
    CompletableFuture<Void> write = session.writeAsync(createRows(1));
    CompletableFuture<Void> checkpoint = session.checkpointAsync(Map.of("p1", 5L), null);
    loop.runForMillis(1000);
    assertThat(checkpoints).isEmpty();

    getNode("a").dead = false;
    awaitResult(checkpoint);
    awaitResult(session.sendHeartbeatAsync());

    assertThat(write).isCompleted();
    assertThat(getNode("a").savedWrites.get(0).writer())
        .isEqualTo(new ClientRequest.Writer("flink", 4));
    assertThat(checkpoints).hasSize(2).allMatch(sent -> sent.positions().equals(Map.of("p1", 5L)));
  }

  @Test
  void checkpointOmitsThePartitionsThatOnlyThePreviousSessionNamed() {
    WriterSession session = openSession(null);

    awaitResult(session.checkpointAsync(Map.of(), null));
    awaitResult(session.sendHeartbeatAsync());

    assertThat(checkpoints).hasSize(2).allMatch(sent -> sent.positions().isEmpty());
  }

  @Test
  void heartbeatBeforeTheFirstCheckpointRepeatsThePreviousSessionsPositions() {
    WriterSession session = openSession(null);

    awaitResult(session.sendHeartbeatAsync());
    awaitResult(session.sendHeartbeatAsync());
    awaitResult(session.checkpointAsync(Map.of("p1", 5L), null));

    assertThat(checkpoints.stream().map(sent -> sent.positions()))
        .containsExactly(Map.of("p0", 10L), Map.of("p0", 10L), Map.of("p1", 5L));
  }

  @Test
  void neverCheckpointsPastAFailedWrite() {
    WriterSession session = openSession(ErrorCode.WRITER_FENCED);

    awaitFailure(session.writeAsync(createRows(1)), ErrorCode.WRITER_FENCED);

    assertThat(session.isFenced()).isTrue();
    awaitFailure(session.checkpointAsync(Map.of("p0", 11L), null), ErrorCode.WRITER_FENCED);
    awaitFailure(session.sendHeartbeatAsync(), ErrorCode.WRITER_FENCED);
    assertThat(checkpoints).isEmpty();
  }
}
