package dev.genlock.registry.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CreatedTimeReply;
import dev.genlock.protocol.codec.MessageCodec;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WriteLedgerTest {
  private static final long MIN_AGE_MICROS = TimeUnit.MICROSECONDS.convert(WriteLedger.MIN_AGE);
  private static final long MAX_AGE_MICROS = TimeUnit.MICROSECONDS.convert(WriteLedger.MAX_AGE);

  private WriteLedger ledger = WriteLedger.EMPTY;

  private CreatedTimeReply recordWrite(
      AdminRequest.RecordWrite write, int sourceId, long nowMicros) {
    ledger = ledger.withWrite(write, sourceId, nowMicros);
    return ledger.findReply(write.keyHash(), write.rowsHash());
  }

  private long recordWrite(int sourceId, long keyHash, long nowMicros) {
    return recordWrite(
            new AdminRequest.RecordWrite("orders", 1, keyHash, 0, nowMicros, null),
            sourceId,
            nowMicros)
        .createdMicros();
  }

  @Test
  void keepsAnEntryUntilItsMaximumAge() {
    recordWrite(1, 7, 0);
    recordWrite(1, 8, MAX_AGE_MICROS);
    assertThat(recordWrite(1, 7, MAX_AGE_MICROS)).isZero();

    recordWrite(1, 9, MAX_AGE_MICROS + 1);
    assertThat(ledger.getEntries()).extracting(WriteLedger.Entry::keyHash).containsExactly(8L, 9L);
  }

  @Test
  void fullLedgerRefusesTheBusySourceInsteadOfForgettingRecentWrites() {
    for (int key = 0; key < WriteLedger.MAX_ENTRY_COUNT / 5 * 4; key++) {
      recordWrite(1, key, 0);
    }

    assertThatThrownBy(() -> recordWrite(1, -1, MIN_AGE_MICROS))
        .hasMessageContaining("_created_time");
    assertThat(recordWrite(1, 0, MIN_AGE_MICROS)).isZero();
    for (int key = 2; key < 50_000; key++) {
      assertThat(recordWrite(2, -key, MIN_AGE_MICROS)).isEqualTo(MIN_AGE_MICROS);
    }
    var correction = new AdminRequest.RecordWrite("orders", 1, Long.MAX_VALUE, 0, 5, "token");
    assertThat(recordWrite(correction, 1, MIN_AGE_MICROS))
        .isEqualTo(new CreatedTimeReply(5, "token"));

    assertThat(recordWrite(1, -1, MIN_AGE_MICROS + 1)).isEqualTo(MIN_AGE_MICROS + 1);
    for (int key = 0;
        key < WriteLedger.RETAINED_ENTRY_COUNT / WriteLedger.MAX_REMOVAL_COUNT;
        key++) {
      recordWrite(1, Long.MIN_VALUE + key, MIN_AGE_MICROS + 1);
    }
    assertThat(ledger.getEntries()).hasSize(WriteLedger.RETAINED_ENTRY_COUNT);
  }

  @Test
  void largeCorrectionsFillTheirShareByTheirSize() {
    String token = "t".repeat(16_000_000 - 1);
    for (int key = 0; key < 4; key++) {
      recordWrite(new AdminRequest.RecordWrite("orders", 1, key, 0, 5, token), 1, 0);
    }
    var next = new AdminRequest.RecordWrite("orders", 1, 4, 0, 5, token);

    assertThatThrownBy(() -> recordWrite(next, 1, MIN_AGE_MICROS)).hasMessageContaining("limit");
    assertThat(recordWrite(1, 5, MIN_AGE_MICROS)).isEqualTo(MIN_AGE_MICROS);
    assertThat(recordWrite(next, 1, MIN_AGE_MICROS + 1).createdMicros()).isEqualTo(5);
  }

  record Snapshot(List<WriteLedger.Entry> entries) {}

  @Test
  void entriesSurviveTheirEncoding() {
    recordWrite(1, Long.MIN_VALUE, 3);
    Snapshot snapshot = new Snapshot(ledger.getEntries());

    assertThat(
            MessageCodec.decodeVersioned(
                (byte) 1, MessageCodec.encodeVersioned((byte) 1, snapshot), Snapshot.class))
        .isEqualTo(snapshot);
  }

  @Test
  void repeatOfACorrectionGetsItsFirstToken() {
    recordWrite(new AdminRequest.RecordWrite("orders", 1, 7, 0, 5, "first"), 1, 0);

    assertThat(recordWrite(new AdminRequest.RecordWrite("orders", 1, 7, 0, 6, "second"), 1, 0))
        .isEqualTo(new CreatedTimeReply(5, "first"));
  }
}
