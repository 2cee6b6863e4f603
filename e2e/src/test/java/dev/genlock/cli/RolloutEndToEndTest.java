package dev.genlock.cli;

import static dev.genlock.cli.TestCluster.formatRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.core.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Drives definitions, rows and rollouts through the commands, under checked load. Each test has its
 * own view.
 */
class RolloutEndToEndTest extends CheckedClusterTest {
  private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);

  @Test
  void eachModelKeepsItsUnitThroughPromotionAndRollback() throws IOException {
    Path seconds = cluster.applyView("prep", "s");
    cluster.runForJson("push", "prep_stats@1", formatRow(7, now, 540));
    cluster.runForJson("promote", "eta=" + seconds);

    String plan =
        cluster
            .runCommand("plan", cluster.writeDefinitions("prep", "min"))
            .assertSuccess()
            .stdout();
    assertThat(plan).contains("+ view prep@2", "s -> min", "eta");
    Path minutes = cluster.applyView("prep", "min");
    cluster
        .runCommand("get", "eta", minutes, "restaurant_id=7")
        .assertFailure(1, "MANIFEST_NOT_ADMITTED");
    cluster.runForJson("promote", "eta", minutes);
    assertServed("eta", seconds, 1, 540);
    assertServed("eta", minutes, 2, 9);

    cluster.runForJson("push", "prep_stats@1", formatRow(7, now.plusSeconds(1), 600));
    assertServed("eta", seconds, 1, 600);
    assertServed("eta", minutes, 2, 10);

    JsonNode rollback = cluster.runForJson("rollback", "eta", "--revoke");
    assertThat(rollback.at("/deployments/0/active_manifest").asString())
        .isEqualTo(Manifest.read(seconds).id());
    assertServed("eta", seconds, 1, 600);
    await()
        .untilAsserted(
            () ->
                cluster
                    .runCommand("get", "eta", minutes, "restaurant_id=7")
                    .assertFailure(1, "MANIFEST_NOT_ADMITTED"));
    assertThat(cluster.runCommand("history", "eta").assertSuccess().stdout())
        .containsSubsequence("rollback", "promote", "promote");
    assertThat(cluster.runCommand("diff", "prep@1", "prep@2").assertSuccess().stdout())
        .contains("unit", "min");
  }

  @Test
  void rollbackToAStoppedGenerationIsRefusedUntilItIsBackfilled() throws IOException {
    Path seconds = cluster.applyView("wait", "s");
    Path minutes = cluster.applyView("wait", "min");
    cluster.runForJson("promote", "dispatch", seconds);
    cluster.runForJson("promote", "dispatch", minutes);

    cluster.runCommand("generation", "stop", "wait@1").assertFailure(1, "GENERATION_IN_USE");
    cluster.runForJson("generation", "stop", "wait@1", "--force");
    cluster.runForJson("push", "wait_stats@1", formatRow(7, now, 120));

    cluster
        .runCommand("rollback", "dispatch")
        .assertFailure(1, "GENERATION_NOT_MAINTAINED", "wait@1");
    cluster
        .runCommand("promote", "dispatch", seconds)
        .assertFailure(1, "GENERATION_NOT_MAINTAINED");
    assertThat(cluster.runCommand("status").assertSuccess().stdout())
        .contains("LAPSED", "dispatch: cannot roll back");
    assertServed("dispatch", minutes, 2, 2);

    cluster.runForJson("generation", "backfill", "wait@1", "--wait");
    cluster.runForJson("rollback", "dispatch");
    assertServed("dispatch", seconds, 1, 120);
  }

  @Test
  void explainedReadDoesNotCountAsUseOfTheDeployment() throws IOException {
    Path manifest = cluster.applyView("explained", "s");
    cluster.runForJson("promote", "explained", manifest);
    cluster.runForJson("get", "explained", manifest, "restaurant_id=404", "--explain");

    assertThat(
            cluster
                .runForJson("status")
                .path("deployments")
                .valueStream()
                .filter(deployment -> deployment.path("name").asString().equals("explained"))
                .map(deployment -> deployment.at("/manifests/0").hasNonNull("last_read")))
        .containsExactly(false);
  }

  @Test
  void missingValuesHaveAStatusAndNoDefault() throws IOException {
    cluster.applyView("sparse", "min");
    cluster.runForJson(
        "push",
        "sparse_stats@1",
        formatRow(1, now, 60),
        formatRow(2, now, null),
        formatRow(3, now.minus(Duration.ofHours(3)), 60));

    JsonNode vectors =
        cluster
            .runForJson(
                "get",
                "sparse@1",
                "restaurant_id=1",
                "restaurant_id=2",
                "restaurant_id=3",
                "restaurant_id=4")
            .path("vectors");

    assertThat(
            vectors
                .valueStream()
                .map(vector -> vector.at("/statuses/0").asString() + " " + vector.at("/values/0")))
        .containsExactly("PRESENT 1.0", "NULL null", "STALE null", "NOT_FOUND null");
  }

  @Test
  void invalidInputIsNamedAndChangesNothing() throws IOException {
    Path manifest = cluster.applyView("strict", "s");
    JsonNode history = cluster.runForJson("history");
    Path definitions = cluster.writeDefinitions("strict", "min");
    String validText = Files.readString(definitions);

    Files.writeString(definitions, validText.replace("2h", "soon"));
    cluster
        .runCommand("apply", definitions)
        .assertFailure(1, "strict.yaml", "max_staleness", "soon");
    Files.writeString(definitions, validText.replace("prep_seconds / 60.0", "prep_hours"));
    cluster.runCommand("apply", definitions).assertFailure(1, "prep_time", "prep_hours");
    cluster.runCommand("manifest", "create", "strict@1:absent").assertFailure(1, "absent");
    Files.writeString(manifest, Files.readString(manifest).replace("2h", "3h"));
    cluster.runCommand("promote", "strict", manifest).assertFailure(1, manifest.toString());
    cluster.runForJson("push", "strict_stats@1", formatRow(1, now, 60), "--dry-run");
    cluster
        .runCommand("push", "strict_stats@1", formatRow(1, now, 60), formatRow(2, now, "\"slow\""))
        .assertFailure(1, "prep_seconds", "slow");
    cluster
        .runCommand("get", "strict@1", "restaurant_id=1.9")
        .assertFailure(1, "restaurant_id", "1.9");

    assertThat(cluster.runForJson("history")).isEqualTo(history);
    assertThat(
            cluster
                .runForJson("get", "strict@1", "restaurant_id=1")
                .at("/vectors/0/statuses/0")
                .asString())
        .isEqualTo("NOT_FOUND");
  }

  @Test
  void dryRunAndUnexpectedEpochChangeNothing() throws IOException {
    Path manifest = cluster.applyView("guarded", "s");

    cluster.runForJson("promote", "pricing", manifest, "--dry-run");
    cluster
        .runCommand("promote", "pricing", manifest, "--expect-epoch=1")
        .assertFailure(1, "CONFLICT");

    assertThat(cluster.runForJson("status").path("deployments").toString())
        .doesNotContain("pricing");
  }

  @Test
  void rollbackRepeatedWithItsIdempotencyKeyTakesEffectOnce() throws IOException {
    cluster.runForJson("promote", "ranking", cluster.applyView("first", "s"));
    Path second = cluster.applyView("second", "s");
    cluster.runForJson("promote", "ranking", second);
    cluster.runForJson("promote", "ranking", cluster.applyView("third", "s"));

    JsonNode reply = cluster.runForJson("rollback", "ranking", "--idempotency-key=incident");

    assertThat(cluster.runForJson("rollback", "ranking", "--idempotency-key=incident"))
        .isEqualTo(reply);
    assertThat(
            cluster
                .runForJson("status", "--deployment=ranking")
                .at("/deployments/0/active_manifest")
                .asString())
        .isEqualTo(Manifest.read(second).id());
  }

  @Test
  void waitingApplyNamesTheLoadThatIsStillNeeded() throws IOException {
    Path definitions = cluster.writeDefinitions("loaded", "s");
    Files.writeString(
        definitions,
        Files.readString(definitions).replace("initial_load: none", "initial_load: required"));

    cluster
        .runCommand("apply", definitions, "--wait")
        .assertFailure(1, "genlock load loaded_stats@1");

    Path rows =
        Files.writeString(
            definitions.resolveSibling("rows.csv"),
            "restaurant_id,event_time,prep_seconds\n7," + now + ",45\n");
    cluster.runForJson("load", "loaded_stats@1", rows);
    Path manifest = definitions.resolveSibling("loaded.json");
    cluster.runForJson("apply", definitions, "--wait");
    cluster.runForJson("manifest", "create", "loaded@1:prep_time", "-o", manifest);
    cluster.runForJson("admit", "canary", manifest);
    assertServed("canary", manifest, 1, 45);
  }

  @Test
  void viewPromotionMovesOnlyTheManifestsThatAcceptIt() throws IOException {
    Path pinned = cluster.applyView("shared", "s");
    cluster.applyView("shared", "min");
    cluster.runForJson("push", "shared_stats@1", formatRow(7, now, 180));
    Path flexible = pinned.resolveSibling("flexible.json");
    cluster.runForJson("manifest", "create", "shared@1,2:*", "--allow-differences", "-o", flexible);
    cluster.runForJson("promote", "pinned=" + pinned, "flexible=" + flexible);
    assertServed("flexible", flexible, 1, 180);

    cluster.runForJson("promote", "shared@2");

    assertServed("flexible", flexible, 2, 3);
    assertServed("pinned", pinned, 1, 180);
  }

  @Test
  void garbageCollectionSparesAGenerationUntilItsDeploymentIsDeleted() throws IOException {
    cluster.runForJson("promote", "legacy", cluster.applyView("superseded", "s"));
    cluster.applyView("superseded", "min");

    assertThat(cluster.runCommand("gc").assertSuccess().stdout())
        .containsPattern("superseded@1 .* kept: .*legacy");
    cluster.runForJson("deployment", "delete", "legacy");

    assertThat(cluster.runCommand("gc").assertSuccess().stdout())
        .containsPattern("superseded@1 .* retired");
  }

  private static void assertServed(
      String deployment, Path manifest, int expectedGeneration, double expectedValue) {
    JsonNode reply = cluster.runForJson("get", deployment, manifest, "restaurant_id=7");
    assertThat(reply.at("/features/0/generation").asInt()).isEqualTo(expectedGeneration);
    assertThat(reply.at("/vectors/0/values/0").asDouble()).isEqualTo(expectedValue);
  }
}
