package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.GENERATION_NOT_MAINTAINED;
import static dev.genlock.core.error.ErrorCode.INSUFFICIENT_MEMORY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.BeginLoad;
import dev.genlock.protocol.admin.FeaturesReply;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RowSample;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each of the three nodes holds every row, and has 922 MiB for backfills and loads. */
class MemoryAdmissionTest extends DataVersionFixture {
  private static final int TEXT_BYTES = 3000;
  private static final String SOURCE =
      formatSource("initial_load: none, max_lag: never")
          .replace("{name: seconds, type: float64}", "{name: text, type: string}");

  @BeforeEach
  void applySources() {
    apply(SOURCE.replace("stats", "orders"));
    apply(SOURCE);
  }

  private static String formatTextView(String name, String type, String expression) {
    return "views: [{name: %s, source: stats, max_staleness: never, features: [{name: f, type: %s, expression: \"%s\"}]}]\n"
        .formatted(name, type, expression);
  }

  private byte[] createSample(int rowCount) {
    RowWriter writer = new RowWriter(RowLayout.of(findSource(1).definition()));
    RowBlockWriter block = new RowBlockWriter();
    for (int index = 0; index < rowCount; index++) {
      writer.begin(0, 0);
      writer.setString(0, "x".repeat(TEXT_BYTES));
      int length = writer.finish();
      byte[] key = KeyCodec.encodeInt64(index);
      block.append(findSource(1).id(), key, 0, key.length, writer.getBuffer(), 0, length);
    }
    return block.toByteArray();
  }

  private void storeRows(long rowCount, int storedSampleKeyCount) {
    FakeHost.SourceRows rows = saveRow(1, getNow()).getFirst();
    rows.rowCount = rowCount;
    rows.sample = new RowSample(createSample(10), storedSampleKeyCount);
    advanceTime(MINUTE);
  }

  private BeginLoad createLoad(long rowCount) {
    return new BeginLoad("stats", 1, rowCount, rowCount * TEXT_BYTES, createSample(100));
  }

  @Test
  void sizesThatAnOwnerSeesDoNotDependOnStoredValues() {
    storeRows(1000, 0);
    AdminOptions owner = AdminOptions.DEFAULT.withOwnedNames(List.of("team_*"));

    assertThat(
            Stream.of("x", "y")
                .map(
                    letter ->
                        formatTextView(
                            "team_" + letter,
                            "string",
                            "text.startsWith('%s') ? text : ''".formatted(letter)))
                .map(view -> call(createApply(view), owner).requiredBytes())
                .distinct())
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"team_*, false", "stats, true", ", true"})
  void ownerSeesOnlyTheSizesOfItsSources(@Nullable String ownedName, boolean seesSizes) {
    storeRows(1000, 0);
    apply(formatTextView("team_x", "string", "text + 'a'"));
    AdminOptions options =
        AdminOptions.DEFAULT.withOwnedNames(ownedName == null ? List.of() : List.of(ownedName));

    StatusReply status = call(new AdminRequest.GetStatus(null, null, null), options);
    FeaturesReply.Feature feature =
        call(new AdminRequest.ListFeatures(null, null), options).features().getFirst();

    assertThat(
            List.of(
                status.sources().stream().mapToLong(StatusReply.Source::byteCount).sum(),
                status.views().getFirst().byteCount(),
                feature.viewByteCount(),
                feature.sourceByteCount()))
        .allMatch(byteCount -> (byteCount > 0) == seesSizes);
  }

  @Test
  void ownerIsMeasuredOnItsOwnSourceAndEstimatedOnAnother() {
    storeRows(200_000, 0);
    String largeView = formatTextView("team_twice", "string", "text + text");
    AdminOptions owner = AdminOptions.DEFAULT.withOwnedNames(List.of("team_*"));

    assertThatThrownBy(
            () -> call(createApply(largeView), owner.withOwnedNames(List.of("team_*", "stats"))))
        .hasMessageContaining("MiB left for backfills");
    assertThat(
            call(createApply(formatTextView("team_length", "int64", "size(text)")), owner)
                .requiredBytes())
        .isBetween(3 * 200_000 * 17L, 3 * 200_000 * 22L);
  }

  @Test
  void newViewIsSizedByItsOutputOnStoredRows() {
    storeRows(200_000, 0);

    assertRefused(
        INSUFFICIENT_MEMORY, createApply(formatTextView("twice", "string", "text + text")));
    assertThat(apply(formatTextView("length", "int64", "size(text)")).requiredBytes())
        .isBetween(3 * 200_000 * 17L, 3 * 200_000 * 21L);
    assertThat(apply(formatTextView("copy", "string", "text + 'a'")).requiredBytes())
        .isBetween(3 * 200_000L * TEXT_BYTES, 3 * 200_000L * (TEXT_BYTES + 100));
    assertRefused(
        INSUFFICIENT_MEMORY, createApply(formatTextView("second_copy", "string", "text + 'b'")));
  }

  @Test
  void copiedAndSharedColumnsNeedNoMemory() {
    storeRows(200_000, 0);
    apply(formatTextView("first", "string", "text + 'a'"));

    assertThat(apply(formatTextView("second", "string", "text + 'a'")).requiredBytes()).isZero();
    assertThat(apply(formatTextView("plain", "string", "text")).requiredBytes()).isZero();
  }

  @Test
  void backfillAndReshardReserveMemoryAgainstEachOther() {
    storeRows(200_000, 0);
    host.reshardReservedBytes.put("store-1", 500L << 20);
    assertRefused(INSUFFICIENT_MEMORY, createApply(formatTextView("copy", "string", "text + 'a'")))
        .contains("store-1");

    host.reshardReservedBytes.clear();
    apply(formatTextView("copy", "string", "text + 'a'"));
    assertThat(host.catalog.getReservedBytes().get("store-1")).isGreaterThan(200_000L * TEXT_BYTES);
  }

  @Test
  void loadNeedsMemoryOnlyForTheKeysThatAreNotStored() {
    storeRows(400_000, 100);
    assertThat(call(createLoad(400_000)).requiredBytes()).isZero();

    storeRows(400_000, 0);
    assertRefused(INSUFFICIENT_MEMORY, createLoad(400_000));
  }

  @Test
  void firstLoadSizesItsViewsOnItsOwnSample() {
    call(createLoad(200_000));

    applyAndBackfill(formatTextView("copy", "string", "text + 'a'"));
    assertRefused(INSUFFICIENT_MEMORY, createLoad(200_000));
  }

  @Test
  void loadKeepsItsReservationUntilItIsSealedOrIdle() {
    BeginLoad otherLoad = new BeginLoad("orders", 1, 200_000, 200_000L * TEXT_BYTES);
    call(createLoad(200_000));
    assertRefused(INSUFFICIENT_MEMORY, otherLoad);

    call(new AdminRequest.SealLoad("stats", 1, 0, 0, null, null, false));
    call(otherLoad);
    assertRefused(INSUFFICIENT_MEMORY, createLoad(200_000));

    advanceTime(MINUTE);
    call(createLoad(200_000));
  }

  @Test
  void loadKeepsItsReservationUnderANewLeader() {
    call(createLoad(200_000));

    host.catalog.onLeadershipChanged(false);
    host.catalog.onLeadershipChanged(true);

    assertRefused(INSUFFICIENT_MEMORY, new BeginLoad("orders", 1, 200_000, 200_000L * TEXT_BYTES));
  }

  @Test
  void snapshotHoldsOnlyTheReservationsOfRunningLoads() {
    BeginLoad otherLoad = new BeginLoad("orders", 1, 200_000, 200_000L * TEXT_BYTES);
    call(createLoad(200_000));
    byte[] snapshot = host.captureSnapshot();
    call(new AdminRequest.SealLoad("stats", 1, 0, 0, null, null, false));
    host.catalog.onLeadershipChanged(true);
    call(otherLoad, AdminOptions.DEFAULT.withDryRun(true));

    host.installSnapshot(snapshot);
    host.catalog.onLeadershipChanged(true);

    assertRefused(INSUFFICIENT_MEMORY, otherLoad);
    advanceTime(MINUTE);
    call(otherLoad);
    assertThat(host.catalog.getStateMachine().listReservations()).hasSize(1);
  }

  @Test
  void replaceLoadReservesMemoryAndLogsNoRow() {
    int firstIndex = host.log.size();
    call(
        new AdminRequest.BeginReplace(
            "stats",
            1,
            getNow(),
            null,
            200_000,
            200_000L * TEXT_BYTES,
            null,
            List.of(),
            createSample(10)));

    assertRefused(INSUFFICIENT_MEMORY, new BeginLoad("orders", 1, 200_000, 200_000L * TEXT_BYTES));
    assertThat(host.log).noneMatch(entry -> new String(entry, ISO_8859_1).contains("x".repeat(16)));
    assertThat(host.log.stream().skip(firstIndex).mapToInt(entry -> entry.length).sum())
        .as("the bytes of the load's log entries, in which no encoding of a row fits")
        .isBetween(1, TEXT_BYTES - 1);
  }

  @Test
  void replaceLoadIsAcknowledgedOnlyWithACommittedReservation() {
    var load =
        new AdminRequest.BeginReplace(
            "stats", 1, getNow(), null, 200_000, 200_000L * TEXT_BYTES, null, List.of());
    AdminOptions options = AdminOptions.DEFAULT.withIdempotencyKey("key");
    host.holdCommits = true;
    var firstAttempt = send(load, options);
    while (findSource(1).findStagedVersion() == null) {
      host.heldCommits.remove().run();
      host.loop.runForMillis(0);
    }
    host.holdCommits = false;
    host.catalog.onLeadershipChanged(false);
    // The reservation's command is then too old to take effect.
    advanceTime(Duration.ofSeconds(11));
    host.heldCommits.forEach(Runnable::run);
    host.catalog.onLeadershipChanged(true);

    assertRefused(ErrorCode.UNAVAILABLE, firstAttempt::await);
    int stagedId = findSource(1).findStagedVersion().tableId();
    assertThat(call(load, options).changeId()).isEqualTo(stagedId);
    assertRefused(INSUFFICIENT_MEMORY, new BeginLoad("orders", 1, 200_000, 200_000L * TEXT_BYTES));
  }

  @Test
  void damagedSampleIsRefused() {
    byte[] sample = createSample(1);
    sample[RowBlockWriter.ENTRY_HEADER_SIZE + KeyCodec.encodeInt64(0).length] ^= 1;

    assertThatThrownBy(() -> call(new BeginLoad("stats", 1, 1, 0, sample)))
        .isInstanceOfSatisfying(
            GenlockException.class, e -> assertThat(e.getCode()).isNotEqualTo(ErrorCode.INTERNAL));
  }

  @Test
  void backfillThatANodeCannotContinueStopsAndShowsTheCause() {
    apply(formatTextView("copy", "string", "text + 'a'"));
    ViewGeneration view = findView("copy", 1);
    NodeMessage.WorkFailed failure =
        new NodeMessage.WorkFailed(
            NodeMessage.WorkKind.BACKFILL,
            view.id(),
            view.backfillEpoch(),
            INSUFFICIENT_MEMORY,
            "store-1 is full");

    host.catalog.onWorkFailed(failure);
    host.loop.runForMillis(0);

    assertThat(getState("copy", 1)).isEqualTo(GenerationState.LAPSED);
    assertThat(getStatus().warnings())
        .containsExactly("the backfill of copy@1 failed: store-1 is full");
    assertRefused(GENERATION_NOT_MAINTAINED, createPromotion("eta", createManifest("copy@1:f")))
        .contains("is full");

    call(new AdminRequest.BackfillView("copy", 1, false));
    host.catalog.onWorkFailed(failure);
    host.loop.runForMillis(0);
    assertThat(getState("copy", 1)).isEqualTo(GenerationState.BACKFILLING);
    assertThat(getStatus().warnings()).isEmpty();
  }

  @Test
  void planWithoutTheAdminRoleDoesNotDependOnStoredValues() {
    storeRows(100, 0);
    AdminOptions options = new AdminOptions(null, "ci", true, null, List.of("probe"), null);
    var matching =
        createApply(formatTextView("probe", "string", "text.startsWith('x') ? text : ''"));
    var other = createApply(formatTextView("probe", "string", "text.startsWith('y') ? text : ''"));

    assertThat(call(new AdminRequest.Plan(matching.files()), options).requiredBytes())
        .isPositive()
        .isEqualTo(call(new AdminRequest.Plan(other.files()), options).requiredBytes());
    assertThat(call(matching, options).requiredBytes())
        .isEqualTo(call(other, options).requiredBytes());
  }

  @Test
  void dryRunOfALoadReservesNothing() {
    call(createLoad(200_000), AdminOptions.DEFAULT.withDryRun(true));

    assertThat(host.catalog.getReservedBytes().values()).containsOnly(0L);
  }

  @Test
  void dryRunOrRefusalOfASealKeepsTheReservation() {
    call(createLoad(200_000));

    call(
        new AdminRequest.SealLoad("stats", 1, 0, 0, null, null, false),
        AdminOptions.DEFAULT.withDryRun(true));
    assertRefused(
        ErrorCode.INVALID_ARGUMENT, new AdminRequest.SealLoad("stats", 1, 0, 1, null, null, false));

    assertRefused(INSUFFICIENT_MEMORY, new BeginLoad("orders", 1, 200_000, 200_000L * TEXT_BYTES));
  }

  @Test
  void rollbackIsNotSizedByTheRowsThatItRemoves() {
    saveRow(1, getNow()).getFirst().rowCount = 400_000;
    advanceTime(MINUTE);
    replace(1, getNow());
    storeRows(400_000, 0);

    rollBackSource(1, null);

    assertThat(getServedNumber(1)).isZero();
  }

  @Test
  void mergeLoadKeepsTheReservationOfAReplaceLoad() {
    call(
        new AdminRequest.BeginReplace(
            "stats",
            1,
            getNow(),
            null,
            200_000,
            200_000L * TEXT_BYTES,
            null,
            List.of(),
            createSample(10)));

    call(createLoad(10));
    call(new AdminRequest.SealLoad("stats", 1, 0, 0, null, null, false));

    assertRefused(INSUFFICIENT_MEMORY, new BeginLoad("orders", 1, 200_000, 200_000L * TEXT_BYTES));
    assertRefused(INSUFFICIENT_MEMORY, createLoad(200_000));
  }
}
