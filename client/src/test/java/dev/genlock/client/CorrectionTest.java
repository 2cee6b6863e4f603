package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowPosition;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminEnvelope;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CreatedTimeReply;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorrectionTest extends ClientFixture {
  private static final long EVENT_MICROS = 1_000_000;
  private static final List<Map<String, Object>> ROWS = List.of(createCorrection(7));
  private static final AdminOptions KEYED = AdminOptions.DEFAULT.withIdempotencyKey("repair");

  /** The registry's reply cache. */
  private final Map<String, byte[]> repliesByKey = new HashMap<>();

  private final Map<Long, CreatedTimeReply> ledger = new HashMap<>();
  private final List<byte[]> sentBlocks = new ArrayList<>();
  private Class<?> unavailableRequestType;
  private boolean isPrimaryDown;
  private boolean isFirstAttemptLegacy;

  // The stored row of key k is ordered at storedMicros + k - 7.
  private long storedMicros = Long.MIN_VALUE;
  private long storedNumber;
  private long epochsUntilRead;

  private long expiredBeforeMicros = Long.MIN_VALUE;

  @Test
  void anotherClientRepeatsAFailedCorrectionWithTheSameBytes() {
    storedMicros = 5_000_000;
    SourceWriter writer = openWriter();
    CorrectionToken token = writer.prepareCorrection(ROWS, AdminOptions.DEFAULT);
    isPrimaryDown = true;
    assertThatThrownBy(() -> writer.writeCorrection(ROWS, token))
        .isInstanceOf(GenlockException.class);
    isPrimaryDown = false;
    storedMicros = 9_000_000;

    openWriter().writeCorrection(ROWS, CorrectionToken.parse(token.toString()));

    assertThat(sentBlocks).hasSizeGreaterThan(1).containsOnly(sentBlocks.get(0));
    assertThat(readSentPosition().orderMicros()).isEqualTo(5_000_000);
  }

  /** A data version that began between the history entry and the read is not a newer one. */
  @Test
  void tokenHasTheEpochOfItsRead() {
    epochsUntilRead = 3;
    CorrectionToken token = openWriter().prepareCorrection(ROWS, AdminOptions.DEFAULT);
    assertThat(token.getEpoch()).isEqualTo(token.getNumber() + 3);
  }

  @Test
  void tokenIsRefusedWithOtherRows() {
    SourceWriter writer = openWriter();
    CorrectionToken token = writer.prepareCorrection(ROWS, AdminOptions.DEFAULT);

    assertThatThrownBy(() -> writer.writeCorrection(List.of(createCorrection(8)), token))
        .hasMessageContaining("other rows");
    assertThatThrownBy(() -> CorrectionToken.parse(token.toString().substring(3)))
        .hasMessageContaining("not a correction token");
    assertThat(sentBlocks).isEmpty();
  }

  @Test
  void numberExceedsThatOfAnotherClustersCorrection() {
    storedMicros = EVENT_MICROS;
    storedNumber = 1_000_000;
    openWriter().overwrite(ROWS);
    assertThat(readSentPosition().correctionNumber()).isEqualTo(1_000_001);
  }

  @Test
  void positionIsNotBelowTheFloorOfAnEarlierRetention() {
    expiredBeforeMicros = 7_000_000;
    openWriter().overwrite(ROWS);
    assertThat(readSentPosition().orderMicros()).isEqualTo(7_000_000);
  }

  @Test
  void correctionWaitsWhileTheStoredRowIsInTheFuture() {
    SourceWriter writer = openWriter();
    storedMicros = loop.getTrueTimeMicros() + 290_000_000;
    assertThatThrownBy(() -> writer.overwrite(ROWS)).hasMessageContaining("dated in the future");
    assertThat(sentBlocks).isEmpty();

    loop.runForMillis(290_000);
    writer.overwrite(ROWS);
    assertThat(readSentPosition().orderMicros()).isEqualTo(storedMicros);
  }

  @Test
  void everyKeyGetsItsOwnPositionWhenRepliesOmitKeys() {
    storedMicros = 5_000_000;
    CorrectionToken token =
        openWriter()
            .prepareCorrection(
                LongStream.range(7, 2507).mapToObj(CorrectionTest::createCorrection).toList(),
                AdminOptions.DEFAULT);

    for (int index = 0; index < 2500; index++) {
      assertThat(token.getOrderMicros(index)).isEqualTo(5_000_000 + index);
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {AdminRequest.RecordCorrection.class, AdminRequest.RecordWrite.class})
  void attemptThatTheRegistryDidNotRecordSendsNoRow(Class<?> requestType) {
    SourceWriter writer = openWriter();
    storedMicros = 5_000_000;
    unavailableRequestType = requestType;
    assertThatThrownBy(() -> writer.overwrite(ROWS, KEYED)).isInstanceOf(GenlockException.class);
    assertThat(sentBlocks).isEmpty();
    unavailableRequestType = null;
    storedMicros = 9_000_000;

    openWriter().overwrite(ROWS, KEYED);

    assertThat(readSentPosition().orderMicros()).isEqualTo(9_000_000);
  }

  @Test
  void repeatWithTheKeyOfTheErrorSendsTheSameBytesAlsoWithoutTheReplyCache() {
    SourceWriter writer = openWriter();
    storedMicros = 5_000_000;
    isPrimaryDown = true;
    String message = catchThrowable(() -> writer.overwrite(ROWS)).getMessage();
    String key = message.substring(message.lastIndexOf(' ') + 1);
    isPrimaryDown = false;
    storedMicros = 9_000_000;
    sentBlocks.subList(1, sentBlocks.size()).clear();

    for (int attempt = 0; attempt < 2; attempt++) {
      openWriter().overwrite(ROWS, AdminOptions.DEFAULT.withIdempotencyKey(key));
      repliesByKey.clear();
    }

    assertThat(sentBlocks).hasSize(3).containsOnly(sentBlocks.get(0));
  }

  @Test
  void recordedCorrectionIsRepeatedWhileALaterRowIsInTheFuture() {
    SourceWriter writer = openWriter();
    storedMicros = 5_000_000;
    writer.prepareCorrection(ROWS, KEYED);
    storedMicros = loop.getTrueTimeMicros() + 290_000_000;

    writer.overwrite(ROWS, KEYED);

    assertThat(readSentPosition().orderMicros()).isEqualTo(5_000_000);
  }

  @Test
  void repeatOfAnAttemptFromBeforeTheUpgradeIsRefused() {
    isFirstAttemptLegacy = true;
    assertThatThrownBy(() -> openWriter().overwrite(ROWS, KEYED))
        .hasMessageContaining("new idempotency key");
    assertThat(sentBlocks).isEmpty();
  }

  private static Map<String, Object> createCorrection(long key) {
    return Map.of("restaurant_id", key, "event_time", Instant.ofEpochSecond(1), "amount", 1.0);
  }

  private RowPosition readSentPosition() {
    RowBlockReader row = new RowBlockReader(sentBlocks.get(sentBlocks.size() - 1));
    row.next();
    return RowPosition.read(row.getBuffer(), row.getRowOffset(), row.getRowLength());
  }

  private SourceWriter openWriter() {
    cluster.script = this::createReply;
    SourceWriter writer = awaitResult(connect().openWriterAsync("orders", 1, null));
    loop.afterExternalSubmit = () -> loop.runForMillis(60_000);
    return writer;
  }

  private ClientReply.Body createReply(ClientRequest.Body body) {
    if (body instanceof ClientRequest.Write write) {
      sentBlocks.add(write.rows());
      return isPrimaryDown
          ? new ClientReply.Failure(ErrorCode.UNAVAILABLE, "no quorum", cluster.epoch)
          : null;
    } else if (body instanceof ClientRequest.ReadPositions read) {
      return readPositions(read.keys());
    }
    if (!(body instanceof ClientRequest.Admin admin)) {
      return null;
    }
    AdminEnvelope call = AdminCodec.decodeRequest(admin.request());
    if (call.request().getClass() == unavailableRequestType) {
      return new ClientReply.Admin(AdminCodec.encodeFailure(ErrorCode.UNAVAILABLE, "no leader"));
    } else if (call.request() instanceof AdminRequest.GetRecordedWrite query) {
      return new ClientReply.Admin(
          AdminCodec.encodeReply(ledger.getOrDefault(query.keyHash(), CreatedTimeReply.NONE)));
    }
    return new ClientReply.Admin(
        repliesByKey.computeIfAbsent(call.options().idempotencyKey(), key -> executeCall(call)));
  }

  /** Answers as a cluster whose shards have been split by the keys' remainders modulo 3. */
  private ClientReply.Positions readPositions(List<byte[]> keys) {
    List<RowPosition> positions = new ArrayList<>();
    for (byte[] encodedKey : keys) {
      long key = LittleEndian.getLong(encodedKey, 0);
      long micros = storedMicros + key - 7;
      positions.add(
          key % 3 == LittleEndian.getLong(keys.get(0), 0) % 3
              ? new RowPosition(micros, storedNumber, micros, 0, false)
              : null);
    }
    return new ClientReply.Positions(
        positions, cluster.epoch + epochsUntilRead, expiredBeforeMicros, loop.getTrueTimeMicros());
  }

  private byte[] executeCall(AdminEnvelope call) {

    return AdminCodec.encodeReply(
        call.request() instanceof AdminRequest.RecordWrite write
            ? ledger.computeIfAbsent(
                write.keyHash(),
                key ->
                    new CreatedTimeReply(
                        write.createdMicros(), isFirstAttemptLegacy ? "" : write.correctionToken()))
            : new EpochReply(++cluster.epoch));
  }
}
