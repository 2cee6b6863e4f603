package dev.genlock.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockWriter;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EventPendingKeysTest {
  @Test
  void removalOfAnEventMakesItsEntityKeyPending() {
    byte[] key = EventKey.encode(KeyCodec.encodeInt64(7), 1000, "order-1");
    RowBlockWriter rows = new RowBlockWriter();
    rows.append(1, key, 0, key.length, key, 0, 0);
    LogEntry entry =
        LogEntry.create(1, 1, 1, 0, new LogEntry.Content(0, List.of(), new RowBlockWriter(), rows));

    PendingKeys pending = PendingKeys.collect(List.of(entry));

    assertThat(pending.contains(1, KeyHash.computeInt64(7))).isTrue();
    assertThat(pending.mayContain(KeyHash.computeInt64(7))).isTrue();
    assertThat(pending.contains(1, KeyHash.computeInt64(8))).isFalse();
  }

  @Test
  void switchOfTheDataVersionPassesEveryKeyThroughTheFilter() {
    TableCommand command = new TableCommand(TableCommand.Kind.SWITCH_VERSION, 1, 0, 0);
    LogEntry.Content content =
        new LogEntry.Content(0, List.of(command), new RowBlockWriter(), new RowBlockWriter());

    PendingKeys pending = PendingKeys.collect(List.of(LogEntry.create(1, 1, 1, 0, content)));

    assertThat(LongStream.range(0, 1000).map(KeyHash::computeInt64)).allMatch(pending::mayContain);
  }
}
