package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.CONFLICT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.CheckpointWriter;
import dev.genlock.protocol.admin.AdminRequest.OpenWriter;
import dev.genlock.protocol.admin.LogTruncation;
import dev.genlock.protocol.admin.WriterReply;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.registry.catalog.continuity.KnownPartitions;
import dev.genlock.registry.catalog.generation.AsOfTimes;
import dev.genlock.registry.catalog.generation.TieOrderRules;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tests the facts that the registry keeps, so that all Kafka writers of a source agree on an order.
 */
class KafkaOrderTest extends ContinuityFixture {
  private static final String SETTINGS = "initial_load: none, max_lag: 10m";
  private static final String TIMESTAMP = SETTINGS + ", tie_order: timestamp";

  @Test
  void tieOrderChangesInEveryGeneration() {
    apply(formatSource(SETTINGS + ", revision: first"));
    apply(formatSource(SETTINGS));
    apply(formatSource(SETTINGS, "added"));

    apply(formatSource(TIMESTAMP, "added"));

    assertThat(List.of(1, 2, 3))
        .allMatch(number -> findSource(number).definition().tieOrder() == TieOrder.TIMESTAMP);
  }

  @Test
  void feederFollowsTheGenerationThatItFeeds() {
    apply(formatSource(SETTINGS));
    apply(formatSource(SETTINGS, "added"));

    apply(formatSource(SETTINGS + ", tie_order: created_time"));

    assertThat(findSource(2).definition().tieOrder()).isEqualTo(TieOrder.CREATED_TIME);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", tie_order: offset", ", tie_order: created_time"})
  void tieOrderCanOnlyLeaveOffsetOnceRecordsAreSaved(String line) {
    apply(formatSource(TIMESTAMP));
    saveKafkaCheckpoint("kafka", 0, Map.of());
    apply(formatSource(SETTINGS + line));
    apply(formatSource(TIMESTAMP));
    saveKafkaCheckpoint("kafka", 1, Map.of());

    assertRefused(CONFLICT, createApply(formatSource(SETTINGS + line)))
        .contains("tie_order: timestamp", "new revision");
    assertRefused(CONFLICT, createApply(formatSource(SETTINGS + line, "added")));
    apply(formatSource(SETTINGS + line + ", revision: second"));

    assertThat(findSource(1).definition().tieOrder()).isEqualTo(TieOrder.TIMESTAMP);
  }

  @Test
  void truncationStaysAGapUnderEveryWriter() {
    deploy("10m", "2h");
    saveKafkaCheckpoint("kafka", 5, Map.of());
    advanceTime(MINUTE);
    LogTruncation truncation = new LogTruncation(Timestamps.toMicros(getNow()), 3);
    saveKafkaCheckpoint("kafka", 0, Map.of(PARTITION, truncation));
    advanceTime(MINUTE);

    WriterReply second = saveKafkaCheckpoint("second", 2, Map.of());

    assertThat(second.truncations()).isEqualTo(Map.of(PARTITION, truncation));
    assertThat(second.offsetOrderedPartitions()).containsExactly(PARTITION);
    assertNotMaintained("truncated its log");
  }

  @Test
  void partitionsOfRelease4MayHaveBeenReadUnderOffsets() {
    byte[] stored =
        MessageCodec.encode(Map.of("names", List.of(PARTITION), "migratedPositions", Map.of()));

    KnownPartitions partitions = MessageCodec.decode(stored, KnownPartitions.class);

    assertThat(partitions.offsetOrderedNames()).containsExactly(PARTITION);
    assertThat(partitions.truncations()).isEmpty();
  }

  @Test
  void upgradeGivesFedGenerationsTheTieOrderOfTheirFeeder() {
    apply(formatSource(SETTINGS));
    apply(formatSource(TIMESTAMP, "added"));
    SourceGeneration first = findSource(1);
    host.editImage(
        editor -> editor.sources.put(first.withDefinition(first.definition().withTieOrder(null))));

    SourceGeneration upgraded = upgradeCatalog().getSource(first.id());

    assertThat(upgraded.definition().tieOrder()).isEqualTo(TieOrder.TIMESTAMP);
  }

  @ParameterizedTest
  @CsvSource({"0,999", "500,500"})
  void upgradeRoundsUpTheAsOfTimeOfDailyRows(long offsetMicros, long expectedOffsetMicros) {
    long dayMicros = Timestamps.toMicros(HISTORICAL);
    apply(formatSource(SETTINGS));
    replace(1, Timestamps.toInstant(dayMicros + offsetMicros));
    int id = findSource(1).id();

    CatalogEditor upgraded = upgradeCatalog();

    assertThat(upgraded.getSource(id).getServedVersion().asOfMicros())
        .isEqualTo(dayMicros + expectedOffsetMicros);
    assertThat(upgraded.partitions.get(id))
        .as("later loads are rounded too")
        .isNotNull()
        .isNotEqualTo(KnownPartitions.EMPTY);
  }

  @Test
  void restoreKeepsTheRoundedAsOfTimeOfItsCatalog() {
    apply(formatSource(SETTINGS));
    saveKafkaCheckpoint("kafka", 1, Map.of());
    replace(1, HISTORICAL);
    CatalogFixture target = new CatalogFixture() {};

    // The index of an earlier release's backup has the time before the upgrade has rounded it.
    target.call(
        new AdminRequest.BeginRestore(
            "backup",
            call(new AdminRequest.ExportCatalog()).catalog(),
            0,
            0,
            Map.of("stats@1", new AdminRequest.CopiedVersion(1, HISTORICAL))));

    assertThat(target.findSource(1).getServedVersion().asOfMicros())
        .isEqualTo(Timestamps.toMicros(HISTORICAL) + 999);
  }

  private CatalogEditor upgradeCatalog() {
    CatalogEditor editor =
        new CatalogEditor(
            host.catalog.getStateMachine().getState(),
            new ImageEditor(host.getImage()),
            host.getClusterTimeMicros(),
            0,
            false);
    TieOrderRules.alignLinkedGenerations(editor);
    AsOfTimes.roundEarlierVersions(editor);
    return editor;
  }

  /** Opens a session that states the whole topic. Returns the reply to the opening. */
  private WriterReply saveKafkaCheckpoint(
      String writer, long position, Map<String, LogTruncation> truncations) {
    WriterReply opened = call(new OpenWriter("stats", 1, writer, "topic"));
    call(
        new CheckpointWriter(
            "stats",
            1,
            writer,
            opened.token(),
            Map.of(PARTITION, position),
            null,
            List.of(),
            0,
            null,
            null,
            BEGINNING,
            null,
            new byte[1],
            truncations,
            null));
    return opened;
  }
}
