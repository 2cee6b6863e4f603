package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.CONFLICT;
import static dev.genlock.core.error.ErrorCode.GENERATION_IN_USE;
import static dev.genlock.core.error.ErrorCode.GENERATION_NOT_MAINTAINED;
import static dev.genlock.core.error.ErrorCode.GENERATION_NOT_READY;
import static dev.genlock.core.error.ErrorCode.INSUFFICIENT_MEMORY;
import static dev.genlock.core.error.ErrorCode.INVALID_ARGUMENT;
import static dev.genlock.core.error.ErrorCode.NOT_FOUND;
import static dev.genlock.core.image.GenerationState.BACKFILLING;
import static dev.genlock.core.image.GenerationState.READY;
import static dev.genlock.core.image.GenerationState.RETIRED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.DefinitionChange;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.Admit;
import dev.genlock.protocol.admin.AdminRequest.BackfillView;
import dev.genlock.protocol.admin.AdminRequest.BeginLoad;
import dev.genlock.protocol.admin.AdminRequest.CreateManifest;
import dev.genlock.protocol.admin.AdminRequest.Diff;
import dev.genlock.protocol.admin.AdminRequest.GetManifest;
import dev.genlock.protocol.admin.AdminRequest.GetSource;
import dev.genlock.protocol.admin.AdminRequest.GetView;
import dev.genlock.protocol.admin.AdminRequest.ImportManifest;
import dev.genlock.protocol.admin.AdminRequest.OpenWriter;
import dev.genlock.protocol.admin.AdminRequest.Plan;
import dev.genlock.protocol.admin.AdminRequest.PromoteView;
import dev.genlock.protocol.admin.AdminRequest.RetireSource;
import dev.genlock.protocol.admin.AdminRequest.RetireView;
import dev.genlock.protocol.admin.AdminRequest.SealLoad;
import dev.genlock.protocol.admin.AdminRequest.StopView;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.protocol.control.NodeMessage.CompletedBackfill;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DefinitionTest extends CatalogFixture {
  private static final String SOURCE = formatSource("initial_load: none, max_lag: never");

  private static String formatPrep(int divisor) {
    return SOURCE + formatView("prep", divisor, "2h");
  }

  /** Like {@link #formatPrep}, with an expression whose values are stored. */
  private static String formatStoredPrep(int divisor) {
    return formatPrep(divisor).replace("seconds / ", "double(string(seconds)) / ");
  }

  @Test
  void changedExpressionGetsTheNextNumberAndARevertReturnsTheOldOne() {
    assertThat(applyAndBackfill(formatPrep(1)).views().getFirst().generation()).isEqualTo(1);
    DefinitionsReply changed = applyAndBackfill(formatPrep(60));
    assertThat(changed.sources().getFirst().created()).isFalse();
    assertThat(changed.views().getFirst().generation()).isEqualTo(2);
    assertThat(changed.views().getFirst().changes())
        .extracting(DefinitionChange::field)
        .containsExactly("features.time.expression");

    DefinitionsReply reverted = apply(formatPrep(1));

    assertThat(reverted.views().getFirst().generation()).isEqualTo(1);
    assertThat(reverted.views().getFirst().state()).isEqualTo(READY);
    assertThat(findView("prep", 1).backfillEpoch()).isLessThan(changed.epoch());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "description: changed, "})
  void applyKeepsTheCostLimitsOfAnExistingGeneration(String description) {
    applyAndBackfill(formatStoredPrep(1));
    host.editImage(editor -> editor.views.put(findView("prep", 1).withHasRelease1Limits(true)));

    apply(formatStoredPrep(1).replace("max_staleness:", description + "max_staleness:"));

    assertThat(findView("prep", 1).hasRelease1Limits()).isTrue();
    apply(formatStoredPrep(60));
    assertThat(findView("prep", 2).hasRelease1Limits()).isFalse();
  }

  @Test
  void newDialectMakesAGenerationOnlyIfValuesCanDifferAndThePlanSaysWhy() {
    String unaffected = formatPrep(60);
    String affected =
        SOURCE + formatView("capped", 1, "2h").replace("seconds / 1.0", "math.least(seconds, 9.0)");
    UnaryOperator<String> pinFirstDialect =
        text -> text.replace("expression:", "dialect: 1, expression:");
    applyAndBackfill(pinFirstDialect.apply(unaffected));
    applyAndBackfill(pinFirstDialect.apply(affected));

    assertThat(apply(unaffected).views().getFirst().created()).isFalse();
    DefinitionsReply.View planned =
        call(new Plan(createApply(affected).files())).views().getFirst();
    assertThat(planned.generation()).isEqualTo(2);
    assertThat(planned.changes())
        .singleElement()
        .asString()
        .contains("features.time.dialect: 1 -> 2", "other values", "dialect: 1");
    apply(affected);
    assertThat(findView("capped", 2).definition().features().getFirst().dialect()).isEqualTo(2);
    assertThat(apply(pinFirstDialect.apply(affected)).views().getFirst().generation()).isEqualTo(1);
    assertRefused(
            INVALID_ARGUMENT,
            createApply(affected.replace("expression:", "dialect: 6, expression:")))
        .contains("features.yaml", "dialect \"6\" is unknown");
  }

  @Test
  void statusNamesAGenerationWhoseDialectTurnsANullIntoAValue() {
    String text =
        formatSource("initial_load: none, max_lag: never", "type")
            + """
            views:
              - {name: prep, source: stats, max_staleness: 2h, features: [
                  {name: exact, type: bool, dialect: 2, expression: "type != 2.0"},
                  {name: lossy, type: bool, dialect: 2, expression: "seconds > 1.0 && type != 2.0"}]}
            """;
    applyAndBackfill(text);
    applyAndBackfill(text.replace("dialect: 2, ", ""));

    assertThat(getStatus().warnings())
        .singleElement()
        .asString()
        .contains("dialect of lossy in view prep@1");
    call(new StopView("prep", 1, false));
    assertThat(getStatus().warnings()).isEmpty();
  }

  @Test
  void repeatedApplyRaisesNoEpoch() {
    long epoch = apply(formatPrep(1)).epoch();
    assertThat(apply(formatPrep(1)).epoch()).isEqualTo(epoch).isEqualTo(host.getImage().epoch());
  }

  @Test
  void maxLagChangesWithoutANewGeneration() {
    apply(formatPrep(1));
    DefinitionsReply reply = apply(formatSource("initial_load: none, max_lag: 5m"));
    assertThat(reply.sources().getFirst().generation()).isEqualTo(1);
    assertThat(findSource(1).definition().maxLag()).isEqualTo(Duration.ofMinutes(5));
  }

  @Test
  void oneBadExpressionRefusesTheWholeApplyAndNamesItsFile() {
    String bad = formatView("other", 1, "1h").replace("seconds /", "minutes /");
    assertRefused(INVALID_ARGUMENT, createApply(formatPrep(1) + "---\n" + bad))
        .contains("features.yaml", "other", "minutes");
    assertRefused(NOT_FOUND, new GetSource("stats", 1));
  }

  @Test
  void planReportsChangesDeploymentsAndMemoryAndRegistersNothing() {
    applyAndBackfill(formatPrep(1));
    promote("eta", createManifest("prep@1:time"));
    push(1);
    long epoch = host.getImage().epoch();

    DefinitionsReply plan = call(new Plan(createApply(formatStoredPrep(60)).files()));

    assertThat(plan.epoch()).isEqualTo(epoch);
    assertThat(plan.views().getFirst().generation()).isEqualTo(2);
    assertThat(plan.views().getFirst().affectedDeployments()).containsExactly("eta");
    assertThat(plan.requiredBytes()).isPositive();
    assertRefused(NOT_FOUND, new GetView("prep", 2)).contains("the last generation is 1");
  }

  @Test
  void backfillAndLoadThatWouldNotFitAreRefusedBeforeTheyBegin() {
    applyAndBackfill(formatStoredPrep(1));
    assertRefused(INSUFFICIENT_MEMORY, new BeginLoad("stats", 1, 100_000_000, 0))
        .contains("store-0");
    saveRow(1, getNow()).getFirst().rowCount = 100_000_000;
    advanceTime(MINUTE);

    assertRefused(INSUFFICIENT_MEMORY, createApply(formatStoredPrep(60)));
    assertThat(call(new BeginLoad("stats", 1, 100_000_000, 0)).requiredBytes())
        .as("reloading known keys")
        .isZero();
    call(new StopView("prep", 1, false));
    assertRefused(INSUFFICIENT_MEMORY, new BackfillView("prep", 1, false));
    call(new BackfillView("prep", 1, true));
    assertThat(getState("prep", 1)).isEqualTo(BACKFILLING);
  }

  @Test
  void runningBackfillReservesOnlyTheRowsThatItHasNotWritten() {
    applyAndBackfill(formatPrep(1));
    saveRow(1, getNow()).getFirst().rowCount = 100_000;
    advanceTime(MINUTE);
    BeginLoad load = new BeginLoad("stats", 1, 1, 0);
    long availableBytes = call(load).availableBytes();

    apply(formatStoredPrep(60));
    assertThat(call(load).availableBytes()).isLessThan(availableBytes);

    // The fake nodes now report every row of the view, and unchanged memory use.
    advanceTime(MINUTE);
    assertThat(getState("prep", 2)).isEqualTo(BACKFILLING);
    assertThat(call(load).availableBytes()).isEqualTo(availableBytes);
  }

  @Test
  void sourcesShareAKeyspaceOnlyIfTheirKeysAreEqual() {
    apply(formatPrep(1));
    apply(SOURCE.replace("stats", "orders"));
    assertThat(host.getImage().keyspaces()).hasSize(1);
    apply(SOURCE.replace("int64", "string"));
    assertThat(findSource(2).keyspaceId()).isNotEqualTo(findSource(1).keyspaceId());
    assertThat(findSource(2).projectionIds()).isEmpty();
  }

  @Test
  void viewWithoutAnEntityCanBePromoted() {
    applyAndBackfill(formatPrep(1).replace("entities: [restaurant]", "entities: []"));
    String manifest = createManifest("prep@1:*");
    promote("eta", manifest);
    assertThat(host.getImage().keyspaces().get(findSource(1).keyspaceId()).entities()).isEmpty();
    assertThat(getServed("eta", manifest)).containsExactly("prep@1");
  }

  @Test
  void promotionIsRefusedUntilEveryShardHasReportedItsBackfill() {
    apply(formatPrep(1));
    ViewGeneration view = findView("prep", 1);
    String manifest = createManifest("prep@1:time");
    reportBackfills(List.of(new CompletedBackfill(view.id(), view.backfillEpoch(), List.of(1, 2))));
    assertRefused(GENERATION_NOT_READY, createPromotion("eta", manifest)).contains("every shard");
    assertRefused(GENERATION_NOT_READY, new Admit(Map.of("eta", manifest), null));
    assertRefused(GENERATION_NOT_READY, new PromoteView("prep", 1, null, null));

    reportBackfills(List.of(new CompletedBackfill(view.id(), view.backfillEpoch(), List.of(3))));

    promote("eta", manifest);
    assertThat(getActiveManifest("eta")).isEqualTo(manifest);
  }

  @Test
  void reportsOfAKilledBackfillDoNotCompleteTheNextOne() {
    apply(formatPrep(1));
    ViewGeneration killed = findView("prep", 1);
    host.holdCommits = true;
    completeBackfills();
    host.holdCommits = false;
    call(new StopView("prep", 1, false));
    call(new BackfillView("prep", 1, false));

    host.heldCommits.remove().run();
    reportBackfills(
        List.of(new CompletedBackfill(killed.id(), killed.backfillEpoch(), List.of(1, 2, 3))));

    assertThat(getState("prep", 1)).isEqualTo(BACKFILLING);
    completeBackfills();
    assertThat(getState("prep", 1)).isEqualTo(READY);
  }

  @Test
  void viewBecomesReadyInTheEpochThatSealsItsInitialLoad() {
    DefinitionsReply reply =
        applyAndBackfill(formatSource("max_lag: never") + formatView("prep", 1, "never"));
    assertThat(reply.views().getFirst().neededLoad()).isEqualTo("stats@1");
    assertRefused(GENERATION_NOT_READY, createPromotion("eta", createManifest("prep@1:time")))
        .contains("initial load of source stats@1");

    long epoch = load(1, getNow(), null, false).epoch();

    assertThat(host.getImage().epoch()).isEqualTo(epoch);
    assertThat(findView("prep", 1).state()).isEqualTo(READY);
  }

  @Test
  void loadThatFailedMidwayOrIsDatedInTheFutureSealsNothing() {
    applyAndBackfill(formatSource("max_lag: never") + formatView("prep", 1, "never"));
    assertRefused(INVALID_ARGUMENT, new SealLoad("stats", 1, 999, 1000, null, getNow(), false))
        .contains("999", "1000");
    assertRefused(
            INVALID_ARGUMENT, new SealLoad("stats", 1, 5, 5, getNow().plus(HOUR), getNow(), true))
        .contains("as_of", "future");
    assertThat(call(new GetSource("stats", 1)).complete()).isFalse();
    assertThat(getState("prep", 1)).isEqualTo(BACKFILLING);
  }

  @Test
  void retiredGenerationKeepsItsDefinitionAndItsNumberAndIdAreNeverReused() {
    applyAndBackfill(formatPrep(1));
    ViewGeneration first = findView("prep", 1);
    String manifest = createManifest("prep@1:time");
    call(new RetireView("prep", 1, false));

    assertThat(host.getImage().views()).isEmpty();
    assertThat(call(new GetView("prep", 1)).definition()).isEqualTo(first.definition());
    assertRefused(GENERATION_NOT_MAINTAINED, new BackfillView("prep", 1, false));
    assertRefused(GENERATION_NOT_MAINTAINED, createPromotion("eta", manifest)).contains("retired");

    applyAndBackfill(formatPrep(1));
    assertThat(findView("prep", 2).id()).isGreaterThan(first.id());
    promote("eta", manifest);
    assertThat(getServed("eta", manifest)).as("the same fingerprint").containsExactly("prep@2");
  }

  @Test
  void sourceIsRetiredOnlyWithoutViewsAndWritersUnlessForced() {
    applyAndBackfill(formatPrep(1));
    call(new OpenWriter("stats", 1, "flink"));
    apply(formatSource("initial_load: none, max_lag: never", "added"));
    assertRefused(GENERATION_IN_USE, new RetireSource("stats", 1, false))
        .contains("prep@1", "flink");

    call(new RetireSource("stats", 1, true));

    assertThat(getState("prep", 1)).isEqualTo(RETIRED);
    assertThat(call(new GetSource("stats", 1)).retired()).isTrue();
    assertThat(findSource(2).projectionIds()).isEmpty();
  }

  @Test
  void manifestMovesToAClusterThatNumbersItsGenerationsDifferently() {
    CatalogFixture staging = new CatalogFixture() {};
    staging.apply(formatPrep(1));
    staging.apply(formatPrep(60));
    Manifest manifest = staging.call(new CreateManifest(List.of("prep@2:time"), false));
    apply(formatPrep(7));
    assertRefused(NOT_FOUND, new ImportManifest(manifest)).contains("prep@2");
    apply(formatPrep(8));
    applyAndBackfill(formatPrep(60));

    Manifest imported = call(new ImportManifest(manifest));

    imported.verify();
    assertThat(imported).isEqualTo(call(new GetManifest(manifest.id())));
    promote("eta", manifest.id());
    assertThat(getServed("eta", manifest.id())).containsExactly("prep@3");
  }

  @Test
  void manifestThatAcceptsDifferentExpressionsNeedsAnOverride() {
    apply(formatPrep(1));
    apply(formatPrep(60));
    assertRefused(INVALID_ARGUMENT, new CreateManifest(List.of("prep@1,2:time"), false))
        .contains("expression");
  }

  @Test
  void diffComparesViewsAndSources() {
    apply(formatPrep(1));
    apply(
        formatSource("initial_load: none, max_lag: never", "added") + formatView("prep", 1, "1h"));
    assertThat(call(new Diff("prep@1", "prep@2", null)).differences())
        .extracting(DefinitionChange::field)
        .containsExactly("source.columns.added", "max_staleness");
    assertThat(call(new Diff("stats@1", "stats@2", null)).differences())
        .extracting(DefinitionChange::field)
        .containsExactly("columns.added");
  }

  @Test
  void diffKindSelectsBetweenASourceAndAViewOfOneName() {
    String settings = "initial_load: none, max_lag: never";
    apply(formatSource(settings) + formatView("stats", 1, "2h"));
    apply(formatSource(settings, "added") + formatView("stats", 1, "1h"));

    assertThat(call(new Diff("stats@1", "stats@2", "source")).differences())
        .extracting(DefinitionChange::field)
        .containsExactly("columns.added");
    assertThat(call(new Diff("stats@1", "stats@2", "view")).differences())
        .extracting(DefinitionChange::field)
        .containsExactly("source.columns.added", "max_staleness");
    assertRefused(INVALID_ARGUMENT, new Diff("stats@1", "stats@2", "table"));
  }

  @Test
  void invalidExpressionWithTheFingerprintOfAGenerationIsRefused() {
    String valid = formatPrep(1).replace("seconds / 1.0", "seconds * 1e-3");
    applyAndBackfill(valid);
    assertRefused(INVALID_ARGUMENT, createApply(valid.replace("1e-3", "1e - 3")))
        .contains("1e - 3");
    assertThat(findView("prep", 1).definition().features().getFirst().expression())
        .isEqualTo("seconds * 1e-3");
  }

  @Test
  void escapedLoneSurrogateIsRefusedAndNotStoredAltered() {
    assertRefused(
        INVALID_ARGUMENT,
        createApply(formatPrep(1).replace("expression:", "unit: \"\\ud83d\", expression:")));
  }

  @Test
  void firstViewWaitsForALoadThatBecameRequired() {
    apply(formatSource("initial_load: none, max_lag: never"));

    applyAndBackfill(
        formatSource("initial_load: required, max_lag: never") + formatView("prep", 1, "never"));

    assertThat(getState("prep", 1)).isNotEqualTo(GenerationState.READY);
    load(1, getNow(), null, false);
    assertThat(getState("prep", 1)).isEqualTo(GenerationState.READY);
    apply(formatSource("initial_load: none, max_lag: never"));
    apply(formatSource("initial_load: required, max_lag: never"));
    assertThat(call(new GetSource("stats", 1)).complete()).isTrue();
  }

  @Test
  void loadCannotBecomeRequiredUnderAReadableView() {
    applyAndBackfill(
        formatSource("initial_load: none, max_lag: never") + formatView("prep", 1, "never"));
    var change = createApply(formatSource("initial_load: required, max_lag: never"));

    assertRefused(CONFLICT, change).contains("prep@1");
    load(1, getNow(), null, true);
    assertThat(call(change).sources().getFirst().changes()).hasSize(1);
  }

  @Test
  void commentThatAbsorbsAFoldedLineIsRefused() {
    String view =
        """
        views:
          - name: prep
            source: stats
            max_staleness: never
            features:
              - name: time
                type: float64
                expression: >
                  seconds // in the kitchen
                  + 7.0
        """;

    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        createApply(formatSource("initial_load: none, max_lag: never") + view));
    apply(formatSource("initial_load: none, max_lag: never") + view.replace(">", "|"));
    assertThat(
            apply(view.replace("// in the kitchen", "").replace("7.0", "7.0 // last"))
                .views()
                .getFirst()
                .created())
        .isFalse();
  }

  @Test
  void repeatedKeyReturnsTheRefusalOfAManifest() {
    AdminOptions options = AdminOptions.DEFAULT.withIdempotencyKey("key");
    var request = new AdminRequest.CreateManifest(List.of("prep@1:time"), false);
    assertRefused(ErrorCode.NOT_FOUND, () -> call(request, options));
    apply(formatSource("initial_load: none, max_lag: never") + formatView("prep", 1, "never"));

    assertRefused(ErrorCode.NOT_FOUND, () -> call(request, options));
  }

  @Test
  void repeatedKeyReturnsAManifestWhoseSourceWasRetiredSince() {
    apply(formatSource("initial_load: none, max_lag: never") + formatView("prep", 1, "never"));
    AdminOptions options = AdminOptions.DEFAULT.withIdempotencyKey("key");
    var request = new AdminRequest.CreateManifest(List.of("prep@1:time"), false);
    String manifestId = call(request, options).id();
    call(new AdminRequest.RetireSource("stats", 1, true));

    assertThat(call(request, options).id()).isEqualTo(manifestId);
  }

  @Test
  void bareNameBindsToTheGenerationThatARevertHasMadeCurrent() {
    String original = formatSource("max_lag: 1h");
    apply(original);
    apply(formatView("rating", 1, "1h"));
    apply(formatSource("max_lag: 1h, revision: mistake"));
    apply(original);

    assertThat(apply(formatView("rating", 1, "1h")).views().getFirst().created()).isFalse();
  }
}
