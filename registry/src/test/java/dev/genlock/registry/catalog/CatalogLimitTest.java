package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.LIMIT_EXCEEDED;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.registry.host.WorkQueue;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class CatalogLimitTest extends CatalogFixture {
  private static final String SOURCE = formatSource("initial_load: none, max_lag: never");

  @BeforeEach
  void applySource() {
    host.checkReplica = false;
    applyAndBackfill(SOURCE + formatView("prep", 60, "never"));
  }

  @Test
  void applyBeyondTheSmallestHeapIsRefusedBeforeItIsLogged() {
    host.storeHeapBytes = 8 << 20;
    apply(formatViews("a", 100, "seconds * 2.0"));
    int entryCount = host.log.size();

    assertRefused(LIMIT_EXCEEDED, createApply(formatViews("b", 100, "seconds * 2.0")))
        .contains("heap of store node store-0", "the limit is 1048575");
    host.storeHeapBytes = 1 << 30;
    host.registryHeapBytes = 2 << 20;
    assertRefused(LIMIT_EXCEEDED, createApply(formatViews("b", 100, "seconds * 2.0")))
        .contains("heap of registry node r;");
    assertThat(host.log).hasSize(entryCount);
  }

  @Test
  void manifestsShareTheirBindings() {
    apply(formatViews("v", 60, "seconds"));
    List<String> features =
        new ArrayList<>(IntStream.range(0, 60).mapToObj(index -> "v" + index + "@1:time").toList());
    host.registryHeapBytes = 8 << 20;

    Set<String> manifestIds = new HashSet<>();
    for (int seed = 0; seed < 200; seed++) {
      Collections.shuffle(features, new Random(seed));
      manifestIds.add(call(new AdminRequest.CreateManifest(List.copyOf(features), false)).id());
    }

    assertThat(manifestIds).hasSize(200);
  }

  @Test
  void erasuresAndDefinitionsDoNotBlockEachOther() {
    host.storeHeapBytes = 1 << 20;
    int viewCount = 0;
    while (catchThrowable(applyView(viewCount)) == null) {
      viewCount++;
    }

    call(createErasure(1300));
    assertRefused(LIMIT_EXCEEDED, createErasure(100)).contains("erasures drop");
    call(new AdminRequest.RetireView("prep", 1, true));
    assertThat(catchThrowable(applyView(viewCount))).isNull();
  }

  private static AdminRequest.Erase createErasure(int keyCount) {
    return new AdminRequest.Erase(
        Map.of("restaurant", IntStream.range(0, keyCount).mapToObj(String::valueOf).toList()));
  }

  @Test
  void compiledExpressionsCount() {
    host.storeHeapBytes = 8 << 20;
    apply(formatViews("short", 20, "seconds"));

    assertRefused(
        LIMIT_EXCEEDED, createApply(formatViews("long", 20, "seconds + ".repeat(60) + "1.0")));
  }

  @Test
  void concurrentAppliesShareTheLimit() {
    host.storeHeapBytes = 8 << 20;
    host.holdCommits = true;
    List<PendingReply<DefinitionsReply>> replies =
        List.of("a", "b").stream()
            .map(
                name ->
                    send(
                        createApply(formatViews(name, 100, "seconds * 2.0")), AdminOptions.DEFAULT))
            .toList();
    host.heldCommits.forEach(Runnable::run);

    assertThat(replies.getFirst().await().views()).hasSize(100);
    assertThat(catchThrowable(replies.getLast()::await)).hasMessageContaining("the limit is");
  }

  @Test
  void fullCatalogStillAllowsRollbacksCheckpointsAndRemovals() {
    applyAndBackfill(formatView("prep", 61, "never"));
    String first = createManifest("prep@1:time");
    promote("eta", first);
    promote("eta", createManifest("prep@2:time"));
    long token = call(new AdminRequest.OpenWriter("stats", 1, "job")).token();
    call(createCheckpoint(token, "known"));
    host.storeHeapBytes = 1 << 10;
    host.registryHeapBytes = 32 << 10;

    assertRefused(LIMIT_EXCEEDED, createPromotion("other", first));
    assertRefused(LIMIT_EXCEEDED, createCheckpoint(token, "new"));
    assertRefused(LIMIT_EXCEEDED, new AdminRequest.OpenWriter("stats", 1, "other"));
    assertRefused(LIMIT_EXCEEDED, new AdminRequest.Erase(Map.of("restaurant", List.of("1"))));
    assertRefused(LIMIT_EXCEEDED, new AdminRequest.ReshardKeyspace(1, 2048));
    assertRefused(LIMIT_EXCEEDED, new AdminRequest.CreateManifest(List.of("prep@1,2:time"), true));

    assertThat(apply(formatView("prep", 61, "never")).views().getFirst().created()).isFalse();
    assertThat(rollBack("eta")).isEqualTo(first);
    call(createCheckpoint(token, "known"));
    call(new AdminRequest.OpenWriter("stats", 1, "job"));
    call(new AdminRequest.DeleteDeployment("eta", true));
    assertThat(host.getImage().deployments()).isEmpty();
  }

  @Test
  void routesMayUseTheRoomThatDefinitionsLeave() {
    host.storeHeapBytes = 1 << 20;
    int viewCount = 0;
    while (catchThrowable(applyView(viewCount)) == null) {
      viewCount++;
    }
    String manifestId = createManifest("prep@1:time");

    promote("eta", manifestId);
    Map<String, String> deployments =
        IntStream.range(0, 100).boxed().collect(toMap(index -> "d" + index, _ -> manifestId));
    assertRefused(LIMIT_EXCEEDED, new AdminRequest.PromoteDeployments(deployments, null));
  }

  @Test
  void textThatTheRegistryCannotParseInItsHeapIsRefused() {
    host.registryHeapBytes = 64 << 10;

    assertRefused(LIMIT_EXCEEDED, createApply(" ".repeat(1025))).contains("apply them in parts");
  }

  @Test
  void encodedImageHoldsEachSourceOnce() {
    apply(formatWideSource(500));
    int sourceBytes = encodeImage().length;
    apply(formatViews("v", 200, "seconds"));

    assertThat(encodeImage().length).isBetween(sourceBytes, sourceBytes + 200 * 512);
  }

  @Test
  void oversizedRequestOrReplyFailsOnlyThatCall() {
    apply(formatWideSource(20));
    applyAndBackfill(formatViews("v", 256, "seconds"));
    List<String> features = IntStream.range(0, 256).mapToObj("v%d@1:time"::formatted).toList();

    assertRefused(LIMIT_EXCEEDED, new AdminRequest.CreateManifest(features, false))
        .contains("the reply would exceed");
    assertRefused(LIMIT_EXCEEDED, createApply(" ".repeat(18 << 20))).contains("the request has");
    assertThat(createManifest("v0@1:time")).isNotEmpty();
  }

  @Test
  void applyWhoseDifferencesWouldNotFitInAReplyIsRefused() {
    String views = formatViews("v", 600, "seconds");
    apply(views);
    apply(formatWideSource(500));

    assertRefused(LIMIT_EXCEEDED, createApply(views)).contains("differences in all");
    assertThat(apply(formatViews("v", 2, "seconds")).views())
        .allMatch(view -> view.changes().size() == 500);
  }

  private ThrowingCallable applyView(int index) {
    return () -> apply(formatView("view" + index, 1, "never"));
  }

  private byte[] encodeImage() {
    return MessageCodec.encode(host.getImage().computeDeltaFrom(ClusterImage.EMPTY));
  }

  private static AdminRequest.CheckpointWriter createCheckpoint(long token, String partition) {
    return new AdminRequest.CheckpointWriter(
        "stats", 1, "job", token, Map.of(partition, 1L), null, List.of(), 0, null);
  }

  private static String formatWideSource(int columnCount) {
    return formatSource(
        "initial_load: none, max_lag: never",
        IntStream.range(0, columnCount)
            .mapToObj(index -> "c" + index + ", description: " + "x".repeat(4000))
            .toArray(String[]::new));
  }

  private static String formatViews(String prefix, int count, String expression) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                """
                  - {name: %s%d, source: stats, max_staleness: never,
                     features: [{name: time, type: float64, expression: "%s"}]}
                """
                    .formatted(prefix, index, expression))
        .collect(joining("", "views:\n", ""));
  }

  @Test
  void retiredGenerationsDoNotFillTheCatalog() {
    host.registryHeapBytes = 8 << 20;
    Random random = new Random(1);
    for (int generation = 1; generation <= 400; generation++) {
      String description =
          "description: d" + new BigInteger(20_000, random).toString(36) + ", source:";
      apply(formatView("old", generation, "never").replace("source:", description));
      call(new AdminRequest.RetireView("old", generation, true));
      advanceTime(DAY);
      call(new AdminRequest.CollectGarbage());
    }

    assertThat(apply(formatView("last", 1, "never")).views()).hasSize(1);
  }

  @Test
  void removedGenerationsKeepTheirNumbersAndThoseOfManifestsStay() {
    for (int generation = 1; generation <= 4; generation++) {
      applyAndBackfill(formatView("old", generation, "never"));
    }
    String manifestId = createManifest("old@2:time");
    for (int generation = 1; generation <= 4; generation++) {
      call(new AdminRequest.RetireView("old", generation, true));
    }

    host.registryHeapBytes = 1;
    call(new AdminRequest.CollectGarbage());
    host.registryHeapBytes = 1 << 30;
    host.installSnapshot(host.captureSnapshot());

    for (int generation : List.of(1, 3, 4)) {
      assertRefused(
              ErrorCode.GENERATION_NOT_MAINTAINED, new AdminRequest.GetView("old", generation))
          .contains("gc has removed");
    }
    assertThat(call(new AdminRequest.GetManifest(manifestId)).views()).hasSize(1);
    assertThat(apply(formatView("old", 1, "never")).views().getFirst().generation()).isEqualTo(5);
    assertThat(call(new AdminRequest.GetView("old", 5)).allGenerations()).containsExactly(2, 5);
  }

  @Test
  void removedSourceGenerationKeepsItsFingerprint() {
    String settings = "initial_load: none, max_lag: never";
    String fingerprint = apply(formatSource(settings, "added")).sources().getFirst().fingerprint();
    int id = findSource(2).id();
    call(new AdminRequest.RetireSource("stats", 2, true));

    host.registryHeapBytes = 1;
    call(new AdminRequest.CollectGarbage());
    host.registryHeapBytes = 1 << 30;

    assertRefused(ErrorCode.GENERATION_NOT_MAINTAINED, new AdminRequest.GetSource("stats", 2))
        .contains("gc has removed");
    assertThat(host.catalog.getStateMachine().getState().sources().get(id).fingerprint())
        .isEqualTo(fingerprint);
    assertThat(apply(formatSource(settings, "added")).sources().getFirst().generation())
        .isEqualTo(3);
  }

  @Test
  void closedSessionsDoNotFillTheCatalog() {
    host.registryHeapBytes = 8 << 20;
    Map<String, Long> positions =
        IntStream.range(0, 128).boxed().collect(toMap(index -> "file-" + index, _ -> 1L));
    for (int index = 0; index < 200; index++) {
      String writer = "job" + index;
      long token = call(new AdminRequest.OpenWriter("stats", 1, writer)).token();
      call(
          new AdminRequest.CheckpointWriter(
              "stats", 1, writer, token, positions, null, List.of(), 0, null));
      call(new AdminRequest.CloseWriter("stats", 1, writer, token));
      advanceTime(DAY.multipliedBy(8));
      call(new AdminRequest.CollectGarbage());
    }

    assertThat(apply(formatView("last", 1, "never")).views()).hasSize(1);
  }

  @Test
  void aliasesCountTowardsTheLimitOfTheText() {
    host.registryHeapBytes = 1 << 20;
    String features =
        IntStream.range(0, 100)
            .mapToObj("{name: f%d, type: float64, expression: seconds}"::formatted)
            .collect(joining(",", "&features [", "]"));
    String views =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    "{name: v%d, source: stats, max_staleness: never, features: %s }"
                        .formatted(index, index == 0 ? features : "*features"))
            .collect(joining(",", "views: [", "]"));

    // The catalog's own limit also refuses it, but only after the whole expansion.
    assertRefused(LIMIT_EXCEEDED, createApply(views)).contains("apply them in parts");
  }

  @Test
  void statusDoesNotWaitForTheThreadThatChecksDefinitions() {
    host.heldQueues.add(WorkQueue.DEFINITIONS);
    AdminOptions options = AdminOptions.DEFAULT.withIdempotencyKey("key");
    var first = send(createApply(formatView("other", 1, "never")), options);
    var repeated = send(createApply(formatView("other", 1, "never")), options);

    assertThat(getStatus().views()).hasSize(1);
    assertThat(createManifest("prep@1:time")).isNotEmpty();
    assertThat(host.heldBackgroundTasks).hasSize(1);
    host.heldBackgroundTasks.remove().run();
    assertThat(repeated.await()).isEqualTo(first.await());
  }

  /** The gateway's gauges, and thereby the alerts, depend on this request. */
  @Test
  void wholeStatusIsAvailableAfterManyRetrainings() {
    String prefix = "v".repeat(60);
    applyAndBackfill(formatViews(prefix, 40, "seconds"));
    List<String> features =
        new ArrayList<>(
            IntStream.range(0, 40).mapToObj(index -> prefix + index + "@1:time").toList());
    for (int round = 0; round < 8; round++) {
      Collections.rotate(features, 1);
      String manifestId = createManifest(features.toArray(String[]::new));
      call(
          new AdminRequest.PromoteDeployments(
              IntStream.range(0, 1200)
                  .boxed()
                  .collect(toMap(index -> "d" + index, _ -> manifestId)),
              null));
    }

    StatusReply status = getStatus();
    assertThat(status.deployments()).hasSize(1200).allMatch(StatusReply.Deployment::canRollBack);
    assertThat(status.warnings()).singleElement().asString().contains("inactive manifests");
    assertThat(
            call(new AdminRequest.GetStatus(List.of(), List.of(), List.of("d0")))
                .deployments()
                .getFirst()
                .manifests())
        .hasSize(8);
  }

  @Test
  void manifestIsNotEncodedOnTheLoopThatGrantsLeases() {
    String manifestId = createManifest("prep@1:time");
    host.holdBackgroundTasks = true;

    send(new AdminRequest.GetManifest(manifestId), AdminOptions.DEFAULT);
    send(new AdminRequest.GetManifest(manifestId), AdminOptions.DEFAULT);

    assertThat(host.heldBackgroundTasks).hasSize(1);
  }
}
