package dev.genlock.registry.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ErasureHasher;
import dev.genlock.core.image.ErasureIndex;
import dev.genlock.core.image.Reshard;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.ErasureReply;
import dev.genlock.protocol.admin.ErasureReply.State;
import dev.genlock.protocol.admin.HistoryReply;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ErasureTest extends CatalogFixture {
  private static final String SOURCE = formatSource("initial_load: none, max_lag: never");

  @BeforeEach
  void applySource() {
    apply(SOURCE);
  }

  @Test
  void keysAreCanonicalizedForEveryTypeOfTheirEntity() {
    assertThat(call(createErase("007", "7", "+7")).keyCounts()).containsEntry("restaurant", 1);
    assertThat(host.getImage().erasures().firstEntry().getValue().digests())
        .isEqualTo(computeDigest(7L));

    apply(SOURCE.replace("int64", "string"));

    assertThat(call(createErase("007")).keyCounts()).containsEntry("restaurant", 2);
    assertThat(getNewestRecord().digests())
        .containsSequence(computeDigest(7L))
        .containsSequence(computeDigest("007"));
    assertThat(call(createErase("text")).keyCounts()).containsEntry("restaurant", 1);
  }

  @Test
  void invalidRequestsAreRefusedAndNotLogged() {
    int logSize = host.log.size();

    assertRefused(ErrorCode.INVALID_ARGUMENT, createErase("1", "abc"))
        .contains("entity restaurant", "abc");
    assertRefused(ErrorCode.INVALID_ARGUMENT, createErase("\uD800")).contains("surrogate");
    assertRefused(ErrorCode.INVALID_ARGUMENT, createErase()).contains("keys is empty");
    assertRefused(ErrorCode.NOT_FOUND, new AdminRequest.Erase(Map.of("shop", List.of("1"))))
        .contains("shop", "restaurant");
    assertRefused(ErrorCode.LIMIT_EXCEEDED, createRangeErase(0, 100_001)).contains("100000");
    call(createErase("1"), AdminOptions.DEFAULT.withDryRun(true));

    assertThat(host.log).hasSize(logSize);
  }

  @Test
  void registryKeepsNoKeyAndRepeatsItsFirstReply() {
    String key = "8675309123456";
    AdminOptions options = AdminOptions.DEFAULT.withIdempotencyKey("once").withCaller("privacy");

    ErasureReply first = call(createErase(key), options);

    assertThat(call(createErase(key), options)).isEqualTo(first);
    assertThat(host.getImage().erasures()).hasSize(1);
    assertRefused(ErrorCode.CONFLICT, () -> call(createErase("1"), options));
    HistoryReply.Entry entry = call(new AdminRequest.GetHistory("restaurant", 1)).entries().get(0);
    assertThat(List.of(entry.caller(), entry.action(), entry.summary()))
        .containsExactly("privacy", "erase", "1 key of restaurant");
    List<byte[]> stored = new ArrayList<>(host.log);
    stored.add(host.captureSnapshot());
    assertThat(stored).noneMatch(bytes -> new String(bytes, ISO_8859_1).contains(key));
    assertThat(createErase(key).toString()).doesNotContain(key);
  }

  @Test
  void erasureWaitsForEveryShardAndThenForEveryNode() {
    long epoch = call(createErase("1")).epoch();
    host.erasedEpochs.putAll(Map.of("store-0", epoch, "store-1", epoch));
    host.loop.runForMillis(1000);
    assertThat(getErasure(epoch).state()).isEqualTo(State.RECORDED);
    assertThat(getErasure(epoch).pendingShardIds()).containsExactly(3);

    reportCompletion(epoch);
    host.purgedEpochs.remove("store-1");
    host.loop.runForMillis(1000);
    assertThat(getErasure(epoch).state()).isEqualTo(State.EXECUTED);
    assertThat(getStatus().warnings()).singleElement().asString().contains("nodes store-1 to");

    reportCompletion(epoch);
    host.loop.runForMillis(1000);
    host.silentNodeIds.add("store-1");
    host.catalog.onLeadershipChanged(true);
    assertThat(getErasure(epoch).state()).isEqualTo(State.PURGED);
    assertThat(getStatus().warnings()).noneMatch(warning -> warning.contains("erasure"));
  }

  @Test
  void purgeNeedsTwoConsecutiveSurveys() {
    long epoch = call(createErase("1")).epoch();
    reportCompletion(epoch);
    host.loop.runUntil(1000, () -> getErasure(epoch).pendingNodeIds().isEmpty());

    host.purgedEpochs.remove("store-0");
    host.loop.runForMillis(1000);

    assertThat(getErasure(epoch).state()).isEqualTo(State.EXECUTED);
  }

  @Test
  void erasureCoversEarlierClocksAndIsExecutedOnlyAfterItsTime() {
    Instant start = getNow();
    ErasureReply erasure = call(createErase("1"));
    reportCompletion(erasure.epoch());

    host.loop.runUntil(2000, () -> getErasure(erasure.epoch()).hasReached(State.EXECUTED));

    assertThat(erasure.time()).isBetween(start.plusMillis(250), getNow().minusMillis(250));
  }

  @Test
  void erasureWaitsWhileAReshardOfItsKeyspaceSwitches() {
    apply("entities: [{name: zone, key: zone_id, type: int64}]");
    for (Reshard.Phase phase : List.of(Reshard.Phase.SEALED, Reshard.Phase.SWITCHED)) {
      setReshardPhase(phase);
      assertRefused(ErrorCode.UNAVAILABLE, createErase("1")).contains("keyspace 1");
      call(new AdminRequest.Erase(Map.of("zone", List.of("1"))));
    }
    setReshardPhase(Reshard.Phase.COPYING);
    assertThat(call(createErase("1")).epoch()).isEqualTo(getNewestRecord().epoch());
  }

  @Test
  void totalIsLimitedAndOnlyPurgedErasuresAreDropped() {
    host.storeHeapBytes = 96 << 20;
    long epoch = call(createRangeErase(0, 100_000)).epoch();
    assertThat(host.getImage().erasures()).hasSize(25);
    assertRefused(ErrorCode.LIMIT_EXCEEDED, createRangeErase(100_000, 140_000))
        .contains("erasures drop");
    AdminRequest.DropErasures dropAll = new AdminRequest.DropErasures(getNow().plus(HOUR));
    assertThat(call(dropAll).keyCount()).isZero();

    reportCompletion(epoch);
    host.loop.runForMillis(1000);

    assertThat(call(new AdminRequest.DropErasures(getNow().minus(HOUR))).keyCount()).isZero();
    assertThat(call(dropAll).keyCount()).isEqualTo(100_000);
    assertThat(call(createRangeErase(100_000, 140_000)).epoch()).isGreaterThan(epoch);
  }

  @Test
  void mostErasuresThatAreAcceptedFitOneExport() {
    host.checkReplica = false;
    String name = "e".repeat(128);
    List<Erasure> records =
        IntStream.range(0, 60_000)
            .mapToObj(
                index ->
                    new Erasure(0, 0, Long.MIN_VALUE + index, name, new byte[32], new byte[16]))
            .toList();
    call(new AdminRequest.ImportErasures(records.subList(0, 30_000)));
    call(new AdminRequest.ImportErasures(records.subList(30_000, 60_000)));

    assertRefused(ErrorCode.LIMIT_EXCEEDED, createRangeErase(0, 20_000)).contains("erasures drop");
    assertThat(call(new AdminRequest.ExportErasures()).records()).hasSameSizeAs(records);
  }

  @Test
  void importKeepsTimesAndAddsEachRecordOnce() {
    call(createErase("1"));
    call(createErase("2"));
    List<Erasure> records = call(new AdminRequest.ExportErasures()).records();
    CatalogFixture target = new CatalogFixture() {};
    target.apply(SOURCE);

    assertThat(target.call(new AdminRequest.ImportErasures(records.subList(1, 2))).keyCount())
        .isOne();
    assertThat(target.call(new AdminRequest.ImportErasures(records)).keyCount()).isOne();

    List<Erasure> imported = target.call(new AdminRequest.ExportErasures()).records();
    assertThat(imported.getLast().epoch()).isEqualTo(target.host.getImage().epoch());
    assertThat(imported.getLast().withIdAndEpoch(0, 0))
        .isEqualTo(records.getFirst().withIdAndEpoch(0, 0));
    Erasure malformed = new Erasure(1, 1, 0, "restaurant", new byte[32], new byte[17]);
    target.assertRefused(
        ErrorCode.INVALID_ARGUMENT, new AdminRequest.ImportErasures(List.of(malformed)));
  }

  @Test
  void erasureCoversTheSpellingThatAKeyHasInAnotherType() {
    apply("entities: [{name: zone, key: zone_id, type: string}]");

    assertThat(call(new AdminRequest.Erase(Map.of("zone", List.of("004711", "a")))).keyCounts())
        .containsExactly(Map.entry("zone", 2));
    ErasureHasher hasher = new ErasureHasher(getNewestRecord().hashKey());
    assertThat(getNewestRecord().digests()).isEqualTo(hasher.computeDigest("zone:INT64", 4711L));
    call(createErase("007", "8"));
    assertThat(getNewestRecord().digests())
        .isEqualTo(hasher.computeDigest("restaurant:STRING", "007"));
    assertThat(
            call(new AdminRequest.ImportErasures(List.copyOf(host.getImage().erasures().values())))
                .keyCount())
        .isZero();
  }

  @Test
  void erasedInt64KeyCoversItsSpellingsAfterAChangeToString() {
    call(createErase("4711"));
    Erasure int64Erasure = getNewestRecord();
    apply(SOURCE.replace("key: restaurant_id, type: int64", "key: restaurant_id, type: string"));
    call(createErase("8", "4711"));
    ErasureIndex index = ErasureIndex.of(call(new AdminRequest.ExportErasures()).records());
    EntityDefinition entity = new EntityDefinition("restaurant", "restaurant_id", ValueType.STRING);

    assertThat(List.of("004711", "+4711"))
        .allSatisfy(
            id -> assertThat(index.findErasure(entity, 0, () -> id)).isEqualTo(int64Erasure));
    assertThat(index.findErasure(entity, 0, () -> "4711")).isEqualTo(getNewestRecord());
    assertThat(List.of("008", "004712", "4711-", "a4711"))
        .allSatisfy(id -> assertThat(index.findErasure(entity, 0, () -> id)).isNull());
    assertThat(ErasureIndex.of(List.of(int64Erasure)).findErasure(entity, 0, () -> "004711"))
        .isEqualTo(int64Erasure);
  }

  @Test
  void erasureIsDatedAfterTheStoredRowsAndEndsAfterThatTime() {
    host.latestRowMicros = host.getClusterTimeMicros() + 120_000_000;
    ErasureReply erasure = call(createErase("7"));
    assertThat(getNewestRecord().timeMicros()).isEqualTo(host.latestRowMicros);
    assertThat(getNewestRecord().coversStoredRows()).isTrue();

    FakeHost.NODE_IDS.forEach(id -> host.erasedEpochs.put(id, erasure.epoch()));
    advanceTime(MINUTE);
    assertThat(call(new AdminRequest.GetErasure(erasure.epoch())).describePendingWork())
        .contains(erasure.time().toString());
    advanceTime(MINUTE.plusSeconds(1));
    assertThat(call(new AdminRequest.GetErasure(erasure.epoch())).state())
        .isEqualTo(ErasureReply.State.EXECUTED);
  }

  @Test
  void erasureIsRefusedWhileAShardOfItsEntityDoesNotAnswer() {
    FakeHost.NODE_IDS.forEach(id -> host.reportedTerms.put(id, -1L));

    assertRefused(ErrorCode.UNAVAILABLE, createErase("7")).contains("shards");
    assertThat(host.getImage().erasures()).isEmpty();
  }

  @Test
  void importedErasureDecidesByItsTimeAlone() {
    call(
        new AdminRequest.ImportErasures(
            List.of(new Erasure(1, 1, 0, "restaurant", new byte[32], new byte[16]))));

    assertThat(getNewestRecord().coversStoredRows()).isTrue();
  }

  private static AdminRequest.Erase createErase(String... keys) {
    return new AdminRequest.Erase(Map.of("restaurant", List.of(keys)));
  }

  private static AdminRequest.Erase createRangeErase(int start, int end) {
    return createErase(
        IntStream.range(start, end).mapToObj(Integer::toString).toArray(String[]::new));
  }

  private ErasureReply getErasure(long epoch) {
    return call(new AdminRequest.GetErasure(epoch));
  }

  private Erasure getNewestRecord() {
    return host.getImage().erasures().lastEntry().getValue();
  }

  private byte[] computeDigest(Object key) {
    return new ErasureHasher(getNewestRecord().hashKey()).computeDigest("restaurant", key);
  }

  private void reportCompletion(long epoch) {
    for (String nodeId : FakeHost.NODE_IDS) {
      host.erasedEpochs.put(nodeId, epoch);
      host.purgedEpochs.put(nodeId, epoch);
    }
  }

  private void setReshardPhase(Reshard.Phase phase) {
    host.editImage(
        editor ->
            editor.keyspaces.put(
                editor
                    .keyspaces
                    .find(1)
                    .withShards(List.of(1, 2, 3), new Reshard(List.of(), phase, 1))));
  }
}
