package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.Apply;
import dev.genlock.protocol.admin.AdminRequest.BeginLoad;
import dev.genlock.protocol.admin.AdminRequest.CreateManifest;
import dev.genlock.protocol.admin.AdminRequest.DefinitionFile;
import dev.genlock.protocol.admin.AdminRequest.GetStatus;
import dev.genlock.protocol.admin.AdminRequest.GetView;
import dev.genlock.protocol.admin.AdminRequest.PromoteDeployments;
import dev.genlock.protocol.admin.AdminRequest.Rollback;
import dev.genlock.protocol.admin.AdminRequest.SealLoad;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.protocol.admin.SealLoadReply;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.NodeStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.AbstractStringAssert;

/** The steps that catalog tests share. They reach the catalog only through encoded requests. */
abstract class CatalogFixture {
  static final Duration SECOND = Duration.ofSeconds(1);
  static final Duration MINUTE = Duration.ofMinutes(1);
  static final Duration HOUR = Duration.ofHours(1);
  static final Duration DAY = Duration.ofDays(1);
  static final String ENTITY = "entities: [{name: restaurant, key: restaurant_id, type: int64}]\n";

  /** The reply to a request that has been sent. */
  interface PendingReply<R> {
    /** Runs the loop until the reply arrives, and returns it or throws its failure. */
    R await();
  }

  final FakeHost host = new FakeHost();

  /** Returns the source {@code stats} with the given YAML settings and extra columns. */
  static String formatSource(String settings, String... extraColumns) {
    StringBuilder columns = new StringBuilder("{name: seconds, type: float64}");
    for (String column : extraColumns) {
      columns.append(", {name: ").append(column).append(", type: float64}");
    }
    return ENTITY
        + "sources: [{name: stats, entities: [restaurant], timestamp_field: event_time, %s, columns: [%s]}]\n"
            .formatted(settings, columns);
  }

  /** Returns a view of {@code stats}; each divisor gives another generation. */
  static String formatView(String name, int divisor, String maxStaleness) {
    return """
        views:
          - {name: %s, source: stats, max_staleness: %s,
             features: [{name: time, type: float64, expression: "seconds / %d.0"}]}
        """
        .formatted(name, maxStaleness, divisor);
  }

  <R> PendingReply<R> send(AdminRequest<R> request, AdminOptions options) {
    List<byte[]> replies = new ArrayList<>();
    host.catalog.handleAdminRequest(AdminCodec.encodeRequest(request, options), replies::add);
    host.loop.runForMillis(0);
    return () -> {
      host.loop.runUntil(30_000, () -> !replies.isEmpty());
      assertThat(replies).hasSize(1);
      return AdminCodec.decodeReply(request, replies.getFirst());
    };
  }

  <R> R call(AdminRequest<R> request, AdminOptions options) {
    return send(request, options).await();
  }

  <R> R call(AdminRequest<R> request) {
    return call(request, AdminOptions.DEFAULT);
  }

  /** Asserts that {@code action} fails with {@code code} and leaves the image as it was. */
  AbstractStringAssert<?> assertRefused(ErrorCode code, Runnable action) {
    ClusterImage before = host.getImage();
    GenlockException refusal = assertThrows(GenlockException.class, action::run);
    assertThat(refusal.getCode()).as(refusal.getMessage()).isEqualTo(code);
    assertThat(host.getImage()).isSameAs(before);
    return assertThat(refusal.getMessage());
  }

  AbstractStringAssert<?> assertRefused(ErrorCode code, AdminRequest<?> request) {
    return assertRefused(code, () -> call(request));
  }

  static Apply createApply(String text) {
    return new Apply(List.of(new DefinitionFile("features.yaml", text)));
  }

  DefinitionsReply apply(String text) {
    return call(createApply(text));
  }

  DefinitionsReply applyAndBackfill(String text) {
    DefinitionsReply reply = apply(text);
    completeBackfills();
    return reply;
  }

  void completeBackfills() {
    List<NodeMessage.CompletedBackfill> reports = new ArrayList<>();
    for (ViewGeneration view : host.getImage().views().values()) {
      if (view.state() == GenerationState.BACKFILLING) {
        List<Integer> shardIds = host.getImage().keyspaces().get(view.keyspaceId()).shardIds();
        reports.add(new NodeMessage.CompletedBackfill(view.id(), view.backfillEpoch(), shardIds));
      }
    }
    reportBackfills(reports);
  }

  void reportBackfills(List<NodeMessage.CompletedBackfill> reports) {
    host.catalog.onBackfillsCompleted("store-0", reports);
    host.loop.runForMillis(0);
  }

  String createManifest(String... features) {
    return call(new CreateManifest(List.of(features), true)).id();
  }

  static PromoteDeployments createPromotion(String deployment, String manifestId) {
    return new PromoteDeployments(Map.of(deployment, manifestId), null);
  }

  long promote(String deployment, String manifestId) {
    return call(createPromotion(deployment, manifestId)).epoch();
  }

  static Rollback createRollback(String deployment) {
    return new Rollback(List.of(deployment), null, null, false);
  }

  /** Rolls back one step and returns the manifest that becomes active. */
  String rollBack(String deployment) {
    return call(createRollback(deployment)).deployments().getFirst().activeManifest();
  }

  String getActiveManifest(String deployment) {
    return host.getImage().deployments().get(deployment).activeManifestId();
  }

  /** Returns {@code view@N} for each generation that the image serves under a manifest. */
  List<String> getServed(String deployment, String manifestId) {
    return host.getImage().deployments().get(deployment).findRoute(manifestId).viewIds().stream()
        .map(id -> host.getImage().views().get(id))
        .map(view -> view.definition().name() + "@" + view.number())
        .toList();
  }

  GenerationState getState(String view, int generation) {
    return call(new GetView(view, generation)).state();
  }

  ViewGeneration findView(String name, int number) {
    return host.getImage().views().values().stream()
        .filter(view -> view.definition().name().equals(name) && view.number() == number)
        .findFirst()
        .orElseThrow();
  }

  SourceGeneration findSource(int number) {
    return host.getImage().sources().values().stream()
        .filter(source -> source.definition().name().equals("stats") && source.number() == number)
        .findFirst()
        .orElseThrow();
  }

  StatusReply getStatus() {
    return call(GetStatus.ALL);
  }

  Instant getNow() {
    return Timestamps.toInstant(host.getClusterTimeMicros());
  }

  /** Lets time pass, with one poll of the shards at its end. */
  void advanceTime(Duration duration) {
    host.loop.pauseForMillis(duration.toMillis());
    host.loop.runForMillis(0);
  }

  /** Saves a row in {@code stats@number} and its projections, as a load or a session does. */
  List<FakeHost.SourceRows> saveRow(int number, Instant eventTime) {
    List<Integer> ids = new ArrayList<>(findSource(number).projectionIds());
    ids.add(findSource(number).id());
    List<FakeHost.SourceRows> tables = new ArrayList<>();
    for (int id : ids) {
      FakeHost.SourceRows rows =
          host.sourceRows.computeIfAbsent(id, _ -> new FakeHost.SourceRows());
      rows.rowCount++;
      rows.newestEventMicros = Math.max(rows.newestEventMicros, Timestamps.toMicros(eventTime));
      tables.add(rows);
    }
    tables.getLast().directWriteMicros = host.getClusterTimeMicros();
    return tables;
  }

  void push(int number) {
    push(number, getNow());
  }

  void push(int number, Instant eventTime) {
    long nowMicros = host.getClusterTimeMicros();
    saveRow(number, eventTime)
        .forEach(rows -> rows.activity.add(new NodeStatus.Interval(nowMicros, nowMicros)));
  }

  /** Runs a load that lasts long enough for a poll to see its rows before the seal. */
  SealLoadReply load(int number, Instant newestEventTime, Instant asOf, boolean full) {
    call(new BeginLoad("stats", number, 1, 0));
    saveRow(number, newestEventTime);
    advanceTime(SECOND.multipliedBy(3));
    return call(new SealLoad("stats", number, 1, 1, asOf, newestEventTime, full));
  }
}
