package dev.genlock.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ErasureHasher;
import dev.genlock.core.image.ErasureIndex;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.core.row.Timestamps;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LaterErasuresTest {
  private static final long BACKUP_END_MICROS = 15;
  private static final SourceDefinition ORDERS =
      DefinitionParser.parse(
              "features.yaml",
              """
              entities: [{name: zone, key: zone, type: int64}, {name: customer, key: customer, type: int64}]
              sources:
                - name: orders
                  timestamp_field: time
                  event_id: id
                  groupings: [{entities: [zone], retention: never}, {entities: [customer], retention: never}]
                  max_lag: 1m
                  max_idle: 10m
                  columns: [{name: id, type: int64}]
              """)
          .resolve(DefinitionLookup.EMPTY)
          .sources()
          .getFirst();

  @Test
  void onlyAnErasureThatFollowedTheBackupCoversItsLaterRows() {
    Erasure inBackup = createErasure("zone", 2, 20);
    List<Erasure> records =
        List.of(
            createErasure("zone", 1, 10),
            inBackup,
            createErasure("zone", 3, 20),
            createErasure("customer", 4, 20),
            createErasure("customer", 5, 40));
    LaterErasures erasures =
        new LaterErasures(List.of(records), List.of(inBackup), BACKUP_END_MICROS);

    erasures.recordRows(ORDERS, encodeEvent(1, 9, 30));
    erasures.recordRows(ORDERS, encodeEvent(2, 9, 31));
    erasures.recordRows(ORDERS, encodeEvent(3, 9, 33));
    erasures.recordRows(ORDERS, encodeEvent(3, 5, 32));
    erasures.recordRows(ORDERS, encodeEvent(9, 4, 34));

    assertThat(erasures.raiseTimes(records))
        .allMatch(Erasure::coversStoredRows)
        .map(Erasure::timeMicros)
        .containsExactly(10L, 20L, 33L, 34L, 40L);
  }

  @Test
  void eventAfterAnErasureThatRelease4RestoredKeepsItsOtherKeys() {
    ErasureIndex index =
        ErasureIndex.of(List.of(createErasure("customer", 4, 20).withCoversStoredRows(false)));

    assertThat(hasErasedColumns(index, encodeEvent(1, 4, 20))).isTrue();
    assertThat(hasErasedColumns(index, encodeEvent(1, 4, 21))).isFalse();
  }

  private static boolean hasErasedColumns(ErasureIndex index, byte[] block) {
    RowBlockReader row = new RowBlockReader(block);
    row.next();
    return index.findErasedColumns(
            ORDERS.requireEvents().listOtherEntities(), RowLayout.of(ORDERS), row)
        != null;
  }

  private static byte[] encodeEvent(long zone, long customer, long micros) {
    RowBlockWriter block = new RowBlockWriter();
    Map<String, Object> event =
        Map.of("zone", zone, "customer", customer, "id", 1L, "time", Timestamps.toInstant(micros));
    new SourceRowEncoder(ORDERS).appendTo(block, 1, event, micros);
    return block.toByteArray();
  }

  private static Erasure createErasure(String entityName, long key, long micros) {
    byte[] hashKey = new byte[ErasureHasher.HASH_KEY_LENGTH];
    byte[] digest = new ErasureHasher(hashKey).computeDigest(entityName, key);
    return new Erasure(key, key, micros, entityName, hashKey, digest).withCoversStoredRows(true);
  }
}
