package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.write.WriteMode;
import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.store.events.AggregateReads;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EventWriteTest extends EventClusterFixture {
  private static final String VIEWS =
      """
        - {name: by_customer, source: sales, group_by: [customer], max_staleness: never,
           features: [{name: count, type: int64, function: count, window: 10m}]}
        - {name: by_shop, source: sales, group_by: [shop], max_staleness: never,
           features: [{name: sum, type: float64, function: sum, expression: amount, window: 10m}]}
      """;

  private FeatureReader byCustomer;
  private FeatureReader byShop;
  private long nowMicros;

  @BeforeEach
  void startCluster() {
    startEventCluster(3, VIEWS);
    byCustomer = openReadyView("by_customer", 1);
    byShop = openReadyView("by_shop", 1);
    nowMicros = client.getClusterTimeMicros();
  }

  @Test
  void oneCallMovesAnEventToAnotherKeyOfALaterGrouping() {
    Sale sale = new Sale(1, "a", nowMicros, 7, 5.0);
    writeRows(List.of(sale.toRow()));

    writeRows(List.of(sale.toRetraction(), new Sale(1, "b", nowMicros, 7, 6.0).toRow()));

    assertThat(readValues(byCustomer, Map.of("id", 1))).containsExactly(1L);
    assertThat(readValues(byShop, Map.of("shop_id", "a"))).containsExactly(0.0);
    assertThat(readValues(byShop, Map.of("shop_id", "b"))).containsExactly(6.0);
  }

  @Test
  void retractionThatPrecedesItsEventHoldsInAllGroupings() {
    Sale sale = new Sale(1, "a", nowMicros, 7, 5.0);
    byte[] delayedEvent = sales.encodeRows(List.of(sale.toRow()), sales.reserveCreatedTimes(1));
    writeRows(List.of(sale.toRetraction()));

    awaitResult(sales.writeBlockAsync(delayedEvent, createPushMode()));

    assertThat(readValues(byCustomer, Map.of("id", 1))).containsExactly(0L);
    assertThat(readValues(byShop, Map.of("shop_id", "a"))).containsExactly(0.0);
  }

  @Test
  void repetitionCompletesAWriteThatReachedOnlyOneGrouping() {
    byte[] block =
        sales.encodeRows(List.of(new Sale(1, "a", nowMicros, 7, 5.0).toRow()), nowMicros);
    writeToFirstGrouping(block);
    assertThat(readValues(byShop, Map.of("shop_id", "a"))).containsExactly(0.0);

    awaitResult(sales.writeBlockAsync(block, createPushMode()));

    assertThat(readValues(byCustomer, Map.of("id", 1))).containsExactly(1L);
    assertThat(readValues(byShop, Map.of("shop_id", "a"))).containsExactly(5.0);
  }

  @Test
  void rowThatIsInvalidInALaterGroupingIsWrittenToNone() {
    List<Map<String, Object>> rows =
        List.of(
            new Sale(1, "a", nowMicros, 7, 5.0).toRow(),
            new Sale(1, "x".repeat(1010), nowMicros, 8, 5.0).toRow());

    assertThatThrownBy(() -> awaitResult(sales.writeAsync(rows)))
        .hasMessageContaining("rows[1]: the event id has 8 bytes and the key has 1010");
    assertThat(readValues(byCustomer, Map.of("id", 1))).containsExactly(0L);
  }

  @Test
  void refusesARetractionWithoutTheKeysOfAllGroupingsAndAnOverwrite() {
    Sale sale = new Sale(1, "a", nowMicros, 7, 5.0);
    Map<String, Object> retraction = sale.toRetraction();
    retraction.remove("shop_id");

    assertThatThrownBy(() -> sales.validate(List.of(retraction)))
        .hasMessageContaining("field shop_id: it is absent");
    assertThatThrownBy(() -> sales.overwrite(List.of(sale.toRow())))
        .hasMessageContaining("write the event again");
  }

  @Test
  void retractionNeedsANonNullKeyEvenIfItsEventHasNone() {
    Sale sale = new Sale(1, null, nowMicros, 7, 5.0);
    writeRows(List.of(sale.toRow()));
    Map<String, Object> retraction = sale.toRow();
    retraction.put("_delete", true);

    assertThatThrownBy(() -> sales.validate(List.of(retraction)))
        .hasMessageContaining("field shop_id: it is null in a retraction");

    writeRows(List.of(sale.toRetraction()));
    assertThat(readValues(byCustomer, Map.of("id", 1))).containsExactly(0L);
  }

  @Test
  void storeRefusesAKeyThatDisagreesWithItsRow() {
    byte[] entityKey = KeyCodec.encodeInt64(1);

    assertThatThrownBy(() -> writeWithKey(entityKey)).hasMessageContaining("lacks an event key");
    assertThatThrownBy(() -> writeWithKey(EventKey.encode(entityKey, nowMicros + 1, 7L)))
        .hasMessageContaining("has an event time or an order time other than");
    assertThatThrownBy(() -> writeWithKey(EventKey.encode(entityKey, nowMicros, 8L)))
        .hasMessageContaining("has an id other than");
  }

  @Test
  void keyAboveTheScanLimitIsReadUnderANewGenerationAndAfterARestart() {
    long eventCount = AggregateReads.MAX_SCANNED_EVENT_COUNT + 100;
    for (long part = 0; part < 4; part++) {
      writeRows(
          LongStream.range(part * eventCount / 4, (part + 1) * eventCount / 4)
              .mapToObj(id -> new Sale(1, null, nowMicros, id, 1.0).toRow())
              .toList());
    }
    applyViews(VIEWS.replace("function: count,", "function: count, filter: sale_id >= 50,"));
    FeatureReader filtered = openReadyView("by_customer", 2);

    assertThat(listValues(awaitResult(filtered.getVectorAsync(Map.of("id", 1)))))
        .containsExactly(eventCount - 50);
    cluster.storeServers.forEach(store -> store.crash(true, 100_000_000));
    assertThat(readValues(byCustomer, Map.of("id", 1))).containsExactly(eventCount);
  }

  private void writeWithKey(byte[] key) {
    RowBlockReader row =
        new RowBlockReader(
            sales.encodeRows(List.of(new Sale(1, "a", nowMicros, 7, 5.0).toRow()), nowMicros));
    row.next();
    RowBlockWriter block = new RowBlockWriter();
    block.append(
        row.getTableId(),
        key,
        0,
        key.length,
        row.getBuffer(),
        row.getRowOffset(),
        row.getRowLength());
    writeToFirstGrouping(block.toByteArray());
  }

  private void writeToFirstGrouping(byte[] block) {
    awaitResult(
        client.writeBlockAsync(
            sales.getSource().keyspaceId(), block, ClientRequest.WriteKind.PUSH, null));
  }

  private static WriteMode createPushMode() {
    return new WriteMode(ClientRequest.WriteKind.PUSH, null);
  }
}
