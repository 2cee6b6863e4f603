package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CreatedTimeTest extends ClientFixture {
  private SourceWriter openWriter() {
    return awaitResult(connect().openWriterAsync("orders", 1, null));
  }

  private static Map<String, Object> createRow(long key, double amount) {
    return Map.of("restaurant_id", key, "event_time", Instant.EPOCH, "amount", amount);
  }

  /** Returns by how much the created time of a new row is ahead of the true time. */
  private long measureLeadMicros(SourceWriter writer) {
    long startMicros = loop.getTrueTimeMicros();
    awaitResult(writer.writeAsync(List.of(createRow(7, 1))));
    List<ClientRequest.Write> writes = getNode("a").savedWrites;
    RowBlockReader row = new RowBlockReader(writes.get(writes.size() - 1).rows());
    row.next();
    return RowHeader.getCreatedTimeMicros(row.getBuffer(), row.getRowOffset()) - startMicros;
  }

  private List<Long> listSavedCreatedTimes() {
    List<Long> createdTimes = new ArrayList<>();
    for (ClientRequest.Write write : getNode("a").savedWrites) {
      for (RowBlockReader row = new RowBlockReader(write.rows()); row.next(); ) {
        createdTimes.add(RowHeader.getCreatedTimeMicros(row.getBuffer(), row.getRowOffset()));
      }
    }
    return createdTimes;
  }

  @Test
  void rowCountsDoNotAdvanceTheCreatedTime() {
    SourceWriter writer = openWriter();
    List<Map<String, Object>> rows =
        LongStream.range(0, 20_000).mapToObj(key -> createRow(key, 1)).toList();

    writer.validate(rows);
    awaitResult(writer.writeAsync(rows));

    assertThat(measureLeadMicros(writer)).isZero();
  }

  @Test
  void suspensionDoesNotDateBlockingWritesInThePast() {
    SourceWriter writer = openWriter();
    loop.afterExternalSubmit = () -> loop.runForMillis(600);

    loop.suspendForMillis(4000);
    long startMicros = loop.getTrueTimeMicros();
    writer.write(List.of(createRow(7, 1)), AdminOptions.DEFAULT);

    assertThat(listSavedCreatedTimes()).singleElement().matches(micros -> micros >= startMicros);
  }

  @Test
  void replyFromBeforeASuspensionDoesNotDateRows() {
    cluster.nodes.values().forEach(node -> node.pongDelayMillis = 400);
    SourceWriter writer = openWriter();
    loop.runForMillis(700);

    loop.suspendForMillis(4000);

    assertThat(measureLeadMicros(writer)).isNotNegative();
  }

  @Test
  void wallClockStepDoesNotDateRowsInTheFuture() {
    SourceWriter writer = openWriter();

    loop.wallClockErrorMicros = 4_000_000;
    awaitResult(writer.writeAsync(List.of(createRow(7, 1))));

    assertThat(listSavedCreatedTimes().get(0)).isLessThanOrEqualTo(loop.getTrueTimeMicros());
  }

  @Test
  void writesAfterASuspensionKeepTheirOrderAndStatedCreatedTimes() {
    SourceWriter writer = openWriter();
    Map<String, Object> datedRow = new HashMap<>(createRow(7, 3));
    datedRow.put("_created_time", Instant.EPOCH);

    loop.suspendForMillis(4000);
    long startMicros = loop.getTrueTimeMicros();
    awaitResult(
        CompletableFuture.allOf(
            writer.writeAsync(List.of(datedRow, createRow(7, 2))),
            writer.writeAsync(List.of(createRow(7, 1)))));
    awaitResult(writer.writeAsync(List.of(createRow(7, 0))));

    List<Long> createdTimes = listSavedCreatedTimes();
    assertThat(createdTimes).hasSize(4).startsWith(0L).isSorted().doesNotHaveDuplicates();
    assertThat(createdTimes.get(1)).isGreaterThanOrEqualTo(startMicros);
  }

  @Test
  void writesAfterASuspensionFailUnsentIfNoNodeReplies() {
    SourceWriter writer = openWriter();
    cluster.nodes.values().forEach(FakeNode::kill);
    loop.suspendForMillis(4000);
    loop.afterExternalSubmit = () -> loop.runForMillis(31_000);

    awaitFailure(writer.writeAsync(List.of(createRow(7, 1))), ErrorCode.UNAVAILABLE);
    assertThatThrownBy(() -> writer.write(List.of(createRow(7, 1)), AdminOptions.DEFAULT))
        .hasMessageContaining("cluster time");

    cluster.nodes.values().forEach(node -> node.dead = false);
    loop.runForMillis(10_000);
    assertThat(getNode("a").savedWrites).isEmpty();
  }

  @Test
  void suspensionDoesNotDateRowsInThePast() {
    SourceWriter writer = openWriter();

    loop.suspendForMillis(4000);

    assertThat(measureLeadMicros(writer)).isNotNegative();
  }

  @Test
  void wallClockJumpRaisesTheMaxClusterTimeOnlyUntilTheNextReply() {
    connect();

    loop.wallClockErrorMicros = 3_600_000_000L;
    assertThat(client.getMaxClusterTimeMicros() - client.getClusterTimeMicros())
        .isEqualTo(3_600_000_000L);

    loop.runForMillis(600);
    assertThat(client.getMaxClusterTimeMicros()).isEqualTo(client.getClusterTimeMicros());
  }

  @Test
  void slowLinkDoesNotDateRowsInThePast() {
    cluster.nodes.values().forEach(node -> node.pongDelayMillis = 600);
    SourceWriter writer = openWriter();

    assertThat(measureLeadMicros(writer)).isZero();
  }

  @Test
  void lateReplyDoesNotMoveClusterTimeBack() {
    loop.wallClockErrorMicros = -3_600_000_000L;
    SourceWriter writer = openWriter();
    cluster.nodes.values().forEach(node -> node.pongDelayMillis = 900);
    loop.runForMillis(2000);

    assertThat(measureLeadMicros(writer)).isBetween(-30_000L, 0L);
  }

  @Test
  void reportsOnlyTheSkewThatTheRoundTripDoesNotExplain() {
    cluster.nodes.values().forEach(node -> node.pongDelayMillis = 600);
    connect();
    assertThat(client.getClockSkewMicros()).isZero();

    loop.wallClockErrorMicros = 120_000_000;
    assertThat(client.getClockSkewMicros()).isBetween(119_000_000L, 120_000_000L);
    loop.wallClockErrorMicros = -120_000_000;
    assertThat(client.getClockSkewMicros()).isBetween(-120_000_000L, -119_000_000L);
  }

  @Test
  @ExpectedToFail(value = "keyed-write-waits-for-election", withExceptions = GenlockException.class)
  void keyedWriteContinuesWithoutARegistryLeader() {

    SourceWriter writer = openWriter();
    cluster.script =
        body ->
            body instanceof ClientRequest.Admin
                ? new ClientReply.Admin(
                    AdminCodec.encodeFailure(ErrorCode.UNAVAILABLE, "the registry has no leader"))
                : null;
    loop.afterExternalSubmit = () -> loop.runForMillis(60_000);

    writer.write(List.of(createRow(7, 1)), AdminOptions.DEFAULT.withIdempotencyKey("first"));

    assertThat(getNode("a").savedWrites).hasSize(1);
  }

  @Test
  void followsAStepOfClusterTimeInBothDirections() {
    connect();
    for (long errorMicros : List.of(5_000_000L, -5_000_000L)) {
      cluster.clockErrorMicros = errorMicros;
      loop.runForMillis(600);

      assertThat(client.getClusterTimeMicros() - loop.getTrueTimeMicros() - errorMicros)
          .isBetween(-1000L, 0L);
    }
  }

  @Test
  void futureCreatedTimeRefusesTheWholeCall() {
    SourceWriter writer = openWriter();
    Map<String, Object> futureRow = new HashMap<>(createRow(8, 1));
    futureRow.put("_created_time", Timestamps.toInstant(loop.getTrueTimeMicros()).plusSeconds(301));
    List<Map<String, Object>> rows = List.of(createRow(7, 1), createRow(7, 2), futureRow);

    assertThatThrownBy(() -> writer.validate(rows))
        .hasMessageStartingWith("rows[2]: field _created_time");
    awaitFailure(writer.writeAsync(rows), ErrorCode.INVALID_ARGUMENT);
    assertThat(getNode("a").savedWrites).isEmpty();
  }
}
