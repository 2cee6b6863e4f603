package dev.genlock.registry.catalog.coordinator;

import com.google.common.collect.Table;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.FeaturesReply;
import dev.genlock.registry.catalog.generation.FeatureUsage;
import dev.genlock.registry.catalog.generation.Ownership;
import dev.genlock.registry.catalog.machine.Operation;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.GenerationRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The list of features, and the poll that saves their last reads, which store nodes hold only in
 * memory.
 */
final class FeatureHandlers {
  private static final long POLL_INTERVAL_NANOS = 60_000_000_000L;

  private FeatureHandlers() {}

  static List<RequestHandler<?>> createHandlers() {
    return List.of(
        RequestHandler.forAsyncQuery(
            AdminRequest.ListFeatures.class,
            (request, context) ->
                context.services.clusterSurveys.submit(
                    request, context.options, () -> reportFeatures(request, context))));
  }

  private static CompletableFuture<byte[]> reportFeatures(
      AdminRequest.ListFeatures request, RequestContext context) {
    return context
        .services
        .monitor
        .queryStatus(new ShardStatusQuery.Scope(null, null, false, true, null, List.of()))
        .thenCompose(
            evidence ->
                context.runOnCurrentState(
                    editor ->
                        AdminCodec.encodeReply(
                            listFeatures(
                                editor,
                                request,
                                Ownership.omitForeignSizes(editor, context.options, evidence)))));
  }

  /** Polls until the term ends. A poll that fails is made up for by the next. */
  static void schedulePoll(LeaderServices services) {
    var _ =
        services
            .monitor
            .awaitDelay(POLL_INTERVAL_NANOS)
            .thenRun(
                () -> {
                  var _ =
                      saveReads(services)
                          .whenComplete(
                              (_, failure) -> {
                                LeaderContext.logDefect(
                                    "cannot save the last reads of features", failure);
                                schedulePoll(services);
                              });
                });
  }

  private static CompletableFuture<?> saveReads(LeaderServices services) {
    LeaderContext leader = services.leader;
    return services
        .monitor
        .queryStatus(new ShardStatusQuery.Scope(List.of(), List.of(), false, true, null, List.of()))
        .thenCompose(
            evidence -> {
              FeatureUsage usage = new FeatureUsage(leader.createEditor());
              return leader.runInBackground(
                  () ->
                      usage.findLaterReads(
                          evidence.routes(), FeatureUsage.SAVED_RESOLUTION_MICROS));
            })
        .thenCompose(
            rows ->
                rows.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : leader.execute(
                        Operation.fromEdit(command -> FeatureUsage.saveReads(command.editor, rows)),
                        leader.createEmptyEvidence(),
                        LeaderContext.INTERNAL,
                        ""));
  }

  private static FeaturesReply listFeatures(
      CatalogEditor editor, AdminRequest.ListFeatures request, Evidence evidence) {
    Durations.checkRange("unused", request.unused());
    FeatureUsage usage = new FeatureUsage(editor);
    FeatureUsage.saveReads(editor, usage.findLaterReads(evidence.routes(), 1));
    Table<Integer, Integer, Set<String>> readers = usage.listReaders();
    Map<Integer, Long> byteCounts = new HashMap<>();
    evidence.views().forEach(view -> byteCounts.put(view.viewId(), view.byteCount()));
    evidence.sources().forEach(source -> byteCounts.put(source.sourceId(), source.byteCount()));
    List<FeaturesReply.Feature> features = new ArrayList<>();
    for (int viewId : editor.views.unretiredIds().values()) {
      GenerationRecord generation = editor.views.get(viewId);
      FeatureView view = editor.getFeatureView(viewId);
      List<Long> times = usage.getSavedTimes(viewId);
      for (int index = 0; index < view.features().size(); index++) {
        FeatureDefinition feature = view.features().get(index);
        features.add(
            new FeaturesReply.Feature(
                view.name(),
                generation.name().number(),
                feature.name(),
                feature.type(),
                feature.unit(),
                view.owner(),
                feature.description() != null ? feature.description() : view.description(),
                editor.getViewState(viewId),
                List.copyOf(readers.row(viewId).getOrDefault(index, Set.of())),
                byteCounts.getOrDefault(viewId, 0L),
                byteCounts.getOrDefault(generation.sourceId(), 0L),
                times.get(index) == 0 ? null : Timestamps.toInstant(times.get(index))));
      }
    }
    Instant now = Timestamps.toInstant(editor.nowMicros);
    features.removeIf(
        feature ->
            !matchesSearch(feature, request.search()) || !isUnused(feature, request.unused(), now));
    return new FeaturesReply(features, evidence.listWarnings());
  }

  private static boolean matchesSearch(FeaturesReply.Feature feature, @Nullable String search) {
    return search == null
        || Stream.of(
                feature.formatReference(),
                feature.view() + ":" + feature.name(),
                feature.owner(),
                feature.unit(),
                feature.description())
            .anyMatch(
                text ->
                    text != null
                        && text.toLowerCase(Locale.ROOT).contains(search.toLowerCase(Locale.ROOT)));
  }

  private static boolean isUnused(
      FeaturesReply.Feature feature, @Nullable Duration duration, Instant now) {
    return duration == null
        || feature.lastRead() == null
        || feature.lastRead().isBefore(now.minus(duration));
  }
}
