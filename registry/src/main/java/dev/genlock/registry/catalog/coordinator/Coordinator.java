package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.ErasureHasher;
import dev.genlock.core.image.Keyspace;
import dev.genlock.protocol.admin.AccessPolicy;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminEnvelope;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.protocol.admin.ErasureRecords;
import dev.genlock.protocol.admin.KeyspacesReply;
import dev.genlock.protocol.admin.NodesReply;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.catalog.generation.CheckedDefinitions;
import dev.genlock.registry.catalog.generation.DataChangeManager;
import dev.genlock.registry.catalog.generation.DataVersionManager;
import dev.genlock.registry.catalog.generation.ErasedKeys;
import dev.genlock.registry.catalog.generation.ExcessRecords;
import dev.genlock.registry.catalog.generation.ManifestManager;
import dev.genlock.registry.catalog.generation.MemoryReport;
import dev.genlock.registry.catalog.generation.ReshardManager;
import dev.genlock.registry.catalog.machine.BackupDecoder;
import dev.genlock.registry.catalog.machine.CatalogStateMachine;
import dev.genlock.registry.catalog.machine.Command;
import dev.genlock.registry.catalog.rollout.RoutePlan;
import dev.genlock.registry.catalog.rollout.RoutePlanner;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.StoredManifest;
import dev.genlock.registry.host.CatalogHost;
import dev.genlock.registry.host.WorkQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves administrative requests during one term of leadership. It does what the state machine
 * cannot: slow parsing, and asking store nodes. It decides nothing that safety depends on.
 */
public final class Coordinator {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
  private static final int MAX_PENDING_REQUEST_COUNT = 4096;

  /** Shorter requests, such as a rollback, are not refused for the size of others. */
  private static final int MAX_UNCOUNTED_REQUEST_BYTES = 4096;

  private static final int MAX_OPTION_LENGTH = 256;
  private static final ShardSurvey.Scope EVERYTHING =
      new ShardSurvey.Scope(null, null, false, true, null, null);

  private final Leader leader;
  private final AdmissionFence admissionFence;
  private final MemoryLedger ledger;
  private final MemoryAdmission admission;
  private final ShardMonitor monitor;
  private final BackfillTracker backfills;
  private final CatalogExporter exporter;
  private final DataChangeTracker dataChanges;
  private final ErasureTracker erasures;
  private final Set<List<?>> endingWork = new HashSet<>();
  private final CatalogQuota quota;
  private final WriterFence writerFence;
  private final IdempotencyKeys keys;

  /** A client repeats a slow apply under the same key. */
  private final SharedTasks<AdminEnvelope> applies = new SharedTasks<>();

  /** By manifest id and epoch, on which the generation numbers depend. */
  private final SharedTasks<Map.Entry<String, Long>> manifestEncodings = new SharedTasks<>();

  private int pendingRequestCount;
  private long pendingRequestBytes;

  public Coordinator(
      CatalogHost host,
      CatalogStateMachine stateMachine,
      AdmissionFence admissionFence,
      Duration rollbackWindow,
      boolean hasAuthenticatedCallers) {
    this.admissionFence = admissionFence;
    leader = new Leader(host, stateMachine, rollbackWindow);
    keys = new IdempotencyKeys(leader, hasAuthenticatedCallers);
    quota = new CatalogQuota(leader);
    writerFence = new WriterFence(leader);
    erasures = new ErasureTracker(leader);
    ledger = new MemoryLedger(leader);
    admission = new MemoryAdmission(leader, ledger);
    monitor = new ShardMonitor(leader, ledger);
    backfills = new BackfillTracker(leader);
    exporter = new CatalogExporter(leader);
    dataChanges = new DataChangeTracker(leader, monitor);
  }

  /** Ends the term. Requests that are not submitted yet fail with UNAVAILABLE. */
  public void close() {
    leader.close();
  }

  public void onBackfillsCompleted(List<NodeMessage.CompletedBackfill> reports) {
    backfills.addReports(reports);
  }

  public void onDataVersionReady(NodeMessage.DataVersionReady report) {
    dataChanges.addReport(report);
  }

  public void onWorkFailed(NodeMessage.WorkFailed failure) {
    if (failure.kind() == NodeMessage.WorkKind.DATA_VERSION) {
      dataChanges.addFailure(failure);
    } else if (endingWork.add(List.of(failure.kind(), failure.id()))) {
      // The node repeats its report until the image changes, so a lost command needs no retry.
      var _ =
          leader
              .execute(
                  new Command.FailWork(failure), leader.createEmptyEvidence(), Leader.INTERNAL, "")
              .whenComplete((_, _) -> endingWork.remove(List.of(failure.kind(), failure.id())));
    }
  }

  /** See {@link ShardMonitor#tryRecordSealedShards}. */
  public boolean tryRecordSealedShards(Keyspace keyspace, Runnable onRecorded) {
    return monitor.tryRecordSealedShards(keyspace, onRecorded);
  }

  public Map<String, Long> getReservedBytes() {
    return ledger.getReservedBytes();
  }

  /** Passes the encoded reply or failure to {@code sendReply}, exactly once. */
  public void handleRequest(byte[] request, Consumer<byte[]> sendReply) {
    pendingRequestCount++;
    pendingRequestBytes += request.length;
    var _ =
        CompletableFuture.completedFuture(request)
            .thenCompose(bytes -> executeRequest(keys.qualifyKey(decodeRequest(bytes))))
            .exceptionally(Coordinator::encodeFailure)
            .thenAccept(
                reply -> {
                  pendingRequestCount--;
                  pendingRequestBytes -= request.length;
                  sendReply.accept(reply);
                });
  }

  private AdminEnvelope decodeRequest(byte[] bytes) {
    if (pendingRequestCount > MAX_PENDING_REQUEST_COUNT) {
      throw new GenlockException(
          ErrorCode.OVERLOADED,
          "the registry has " + MAX_PENDING_REQUEST_COUNT + " administrative requests pending");
    }
    AdminCodec.checkRequestLength(bytes);
    if (bytes.length > MAX_UNCOUNTED_REQUEST_BYTES
        && pendingRequestBytes > AdminCodec.MAX_MESSAGE_BYTES) {
      throw new GenlockException(
          ErrorCode.OVERLOADED,
          "the registry has " + pendingRequestBytes + " bytes of administrative requests pending");
    }
    AdminEnvelope call = AdminCodec.decodeRequest(bytes);
    checkLength("the idempotency key", call.options().idempotencyKey());
    checkLength("the caller", call.options().caller());
    return call;
  }

  /** The reply to any change acknowledges all earlier ones too, so each waits for the fence. */
  private CompletableFuture<byte[]> executeRequest(AdminEnvelope call) {
    CompletableFuture<byte[]> reply =
        keys.keepFirstOutcome(
            call, () -> dispatchRequest(call), first -> convertFirstReply(call.request(), first));
    if (call.request() instanceof AdminRequest.Query
        || call.request() instanceof AdminRequest.RecordWrite) {
      return reply;
    }
    CompletableFuture<byte[]> fenced = new CompletableFuture<>();
    return reply.thenCompose(
        bytes -> {
          admissionFence.runWhenFenced(() -> fenced.complete(bytes));
          return fenced;
        });
  }

  /** The state machine keeps only the epoch of a registered manifest. */
  private CompletableFuture<byte[]> convertFirstReply(AdminRequest<?> request, byte[] reply) {
    return switch (request) {
      case AdminRequest.CreateManifest create ->
          prepare(editor -> ManifestManager.computeId(editor, create))
              .thenCompose(this::encodeManifest);
      case AdminRequest.ImportManifest imported -> encodeManifest(imported.manifest().id());
      default -> CompletableFuture.completedFuture(reply);
    };
  }

  private CompletableFuture<byte[]> encodeManifest(String manifestId) {
    CatalogEditor editor = leader.createEditor();
    StoredManifest manifest = editor.getManifest(manifestId);
    return manifestEncodings.joinOrStart(
        Map.entry(manifestId, editor.getEpoch()),
        () ->
            leader.runInBackground(
                WorkQueue.MANIFESTS,
                () -> AdminCodec.encodeReply(ManifestManager.expandManifest(editor, manifest))));
  }

  private CompletableFuture<byte[]> dispatchRequest(AdminEnvelope call) {
    return switch (call.request()) {
      case AdminRequest.Query<?> query ->
          leader.awaitBarrier().thenCompose(_ -> answerQuery(query, call.options()));
      case AdminRequest.Apply apply ->
          executeApply(call, apply)
              .thenCompose(reply -> LayoutFence.awaitRetentions(leader).thenApply(_ -> reply));
      case AdminRequest.CreateManifest create ->
          registerManifest(call, editor -> ManifestManager.buildManifest(editor, create));
      case AdminRequest.ImportManifest request ->
          registerManifest(
              call, editor -> ManifestManager.importManifest(editor, request.manifest()));
      case AdminRequest.Rollout rollout -> executeRollout(call, rollout);
      case AdminRequest.CollectGarbage collect -> collectGarbage(call, collect);
      case AdminRequest.BackfillView backfill ->
          admission
              .measureBackfill(backfill)
              .thenCompose(
                  report ->
                      execute(
                          call,
                          new Command.Backfill(backfill, report),
                          leader.createEmptyEvidence()));
      case AdminRequest.SealLoad seal -> sealLoad(call, seal);
      case AdminRequest.BeginDataChange begin -> beginDataChange(call, begin);
      case AdminRequest.RecordWrite write ->
          recordWrite(keys.qualifyWrite(write, call.options().caller()));
      case AdminRequest.FinishCorrection finish -> {
        checkClusterVersion3(finish);
        // It is idempotent, so its key need not evict others.
        yield execute(
            new AdminEnvelope(finish, call.options().withIdempotencyKey(null)),
            leader.createEmptyEvidence());
      }
      case AdminRequest.Erase erase -> eraseKeys(call, erase);
      case AdminRequest.ImportErasures records -> importErasures(call, records);
      case AdminRequest.DropErasures _ -> execute(call, leader.createEmptyEvidence());
      case AdminRequest.BeginRestore begin -> beginRestore(call, begin);
      case AdminRequest.RetireSource retire -> retireSource(call, retire.source());
      case AdminRequest.DeleteDeployment delete -> deleteDeployment(call, delete);
      case AdminRequest.UpgradeCluster _ ->
          leader.awaitBarrier().thenCompose(_ -> upgradeCluster(call));
      case AdminRequest.RecoverShard recover
          when leader.host.getImage().hasClusterVersion(ClusterVersion.RELEASE_0_3) ->
          leader
              .awaitBarrier()
              .thenCompose(_ -> SurvivorSurvey.run(leader, recover.shardId()))
              .thenCompose(operation -> execute(call, operation, leader.createEmptyEvidence()));
      case AdminRequest.ReshardKeyspace reshard ->
          leader
              .awaitBarrier()
              .thenCompose(_ -> admitGrowth(reshard, () -> startReshard(reshard, call.options())));
      case AdminRequest.CheckpointWriter checkpoint when checkpoint.completeSince() != null -> {
        checkClusterVersion3(checkpoint);
        yield execute(call, leader.createEmptyEvidence());
      }
      case AdminRequest.OpenWriter open ->
          endSession(call, open.source(), open.generation(), open.writer());
      case AdminRequest.CloseWriter close when close.token() == 0 ->
          endSession(call, close.source(), close.generation(), close.writer());
      case AdminRequest.Change _, AdminRequest.DataChangeStep _ ->
          execute(call, leader.createEmptyEvidence());
    };
  }

  private CompletableFuture<byte[]> endSession(
      AdminEnvelope call, String source, int generation, String writer) {
    return writerFence.executeAndFence(
        new GenerationName(source, generation),
        writer,
        () -> execute(call, leader.createEmptyEvidence()));
  }

  private CompletableFuture<byte[]> answerQuery(AdminRequest.Query<?> query, AdminOptions options) {
    CatalogEditor editor = leader.createEditor();
    return switch (query) {
      case AdminRequest.GetSource get -> encodeReply(Queries.describeSource(editor, get));
      case AdminRequest.GetDataVersions get ->
          encodeReply(DataVersionManager.listVersions(editor, get));
      case AdminRequest.GetDataChange get -> {
        DataChangeReply change = DataChangeManager.getChange(editor, get, get.changeId());
        dataChanges.recordLoaderContact(get.source(), get.changeId());
        yield encodeReply(change);
      }
      case AdminRequest.GetErasure get -> encodeReply(erasures.describeErasure(get.epoch()));
      case AdminRequest.GetErasures _ -> encodeReply(erasures.listErasures());
      case AdminRequest.ExportErasures _ ->
          leader.runInBackground(
              () ->
                  AdminCodec.encodeReply(
                      new ErasureRecords(List.copyOf(editor.image.erasures.getAll().values()))));
      case AdminRequest.GetView get -> encodeReply(Queries.describeView(editor, get));
      case AdminRequest.Diff diff -> encodeReply(Queries.compareGenerations(editor, diff));
      case AdminRequest.GetManifest get -> encodeManifest(get.manifestId());
      case AdminRequest.GetHistory get -> encodeReply(leader.stateMachine.getHistory(get));
      case AdminRequest.GetNodes _ -> encodeReply(leader.host.describeNodes());
      case AdminRequest.GetKeyspaces _ ->
          encodeReply(KeyspacesReply.fromImage(leader.host.getImage()));
      case AdminRequest.ExportCatalog _ ->
          exporter.exportCatalog().thenApply(AdminCodec::encodeReply);
      case AdminRequest.GetCatalogPart get -> encodeReply(exporter.getPart(get));
      case AdminRequest.GetStatus get -> reportStatus(get);
      case AdminRequest.PreviewRollout preview -> previewRollout(preview, options);
      case AdminRequest.BeginLoad begin -> beginLoad(begin, options.dryRun());
      case AdminRequest.Plan plan -> {
        AdminEnvelope dryRun = new AdminEnvelope(plan, AdminOptions.DEFAULT.withDryRun(true));
        yield monitor
            .survey(ShardSurvey.Scope.ofSources(null))
            .thenCompose(
                _ -> applyDefinitions(dryRun, plan.files(), false, options.hasAdminRole()));
      }
    };
  }

  private CompletableFuture<byte[]> executeApply(AdminEnvelope call, AdminRequest.Apply apply) {
    AdminOptions options = call.options();
    Supplier<CompletableFuture<byte[]>> start =
        () ->
            applyDefinitions(
                call, apply.files(), true, options.hasAdminRole() || !options.dryRun());
    return options.idempotencyKey() == null ? start.get() : applies.joinOrStart(call, start);
  }

  private CompletableFuture<byte[]> applyDefinitions(
      AdminEnvelope call,
      List<AdminRequest.DefinitionFile> files,
      boolean checkMemory,
      boolean evaluateViews) {
    record Prepared(CheckedDefinitions definitions, CatalogSize growth) {}
    LongConsumer countText = quota.createTextCounter();
    countText.accept(files.stream().mapToLong(file -> file.text().length()).sum());
    return prepare(
            WorkQueue.DEFINITIONS,
            editor -> {
              CheckedDefinitions definitions = CheckedDefinitions.check(editor, files, countText);
              return new Prepared(
                  definitions, CatalogGrowth.measureApply(editor, definitions, leader.host));
            })
        .thenCompose(
            prepared ->
                admission
                    .measureDefinitions(prepared.definitions(), evaluateViews)
                    .thenCompose(
                        report ->
                            executeDefinition(
                                call,
                                new Command.Define(prepared.definitions(), report, checkMemory),
                                prepared.growth())));
  }

  /** A voter of release 0.2.0 would stop at a logged request that it cannot decode. */
  private void checkClusterVersion3(AdminRequest<?> request) {
    if (!leader.host.getImage().hasClusterVersion(ClusterVersion.RELEASE_0_3)) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          request.getClass().getSimpleName()
              + " needs cluster version 3; run 'genlock cluster upgrade'");
    }
  }

  /** The request is its own idempotency key, and leaves half of the pending requests to others. */
  private CompletableFuture<byte[]> recordWrite(AdminRequest.RecordWrite write) {
    checkClusterVersion3(write);
    if (pendingRequestCount > MAX_PENDING_REQUEST_COUNT / 2) {
      throw new GenlockException(
          ErrorCode.OVERLOADED, "the registry has " + pendingRequestCount + " requests pending");
    }
    return leader.execute(
        new Command.Execute(write), leader.createEmptyEvidence(), Leader.INTERNAL, "");
  }

  private CompletableFuture<byte[]> beginDataChange(
      AdminEnvelope call, AdminRequest.BeginDataChange request) {
    return leader
        .awaitBarrier()
        .thenRun(() -> quota.checkArchives(request))
        .thenCompose(_ -> admission.measureDataChange(request))
        .thenCompose(
            report ->
                surveySource(request.source())
                    .thenCompose(evidence -> stageDataChange(call, request, report, evidence)));
  }

  private CompletableFuture<byte[]> stageDataChange(
      AdminEnvelope call,
      AdminRequest.BeginDataChange request,
      MemoryReport report,
      Evidence evidence) {
    if (!(request instanceof AdminRequest.BeginReplace load)) {
      return execute(call, new Command.StageDataChange(request, report), evidence);
    }
    // The log must hold no rows, because an erasure could not remove them.
    return execute(call, new Command.StageDataChange(load.withSampleRows(null), report), evidence)
        .thenCompose(
            reply ->
                call.options().dryRun()
                    ? CompletableFuture.completedFuture(reply)
                    // If this commit fails, the caller's retry gets the same load and reserves
                    // again.
                    : admission.reserveReplace(load, report).thenApply(_ -> reply));
  }

  private CompletableFuture<byte[]> registerManifest(
      AdminEnvelope call, Function<CatalogEditor, StoredManifest> createManifest) {
    record Prepared(StoredManifest manifest, byte[] reply) {}
    return prepare(
            editor -> {
              StoredManifest manifest = createManifest.apply(editor);
              return new Prepared(
                  manifest,
                  AdminCodec.encodeReply(ManifestManager.expandManifest(editor, manifest)));
            })
        .thenCompose(
            prepared ->
                executeDefinition(
                        call,
                        new Command.RegisterManifest(prepared.manifest()),
                        CatalogGrowth.estimateManifest(
                            prepared.manifest(), leader.stateMachine.getState()))
                    .thenApply(_ -> prepared.reply()));
  }

  /** The request's hash is salted with the idempotency key, because it is logged too. */
  private CompletableFuture<byte[]> eraseKeys(AdminEnvelope call, AdminRequest.Erase request) {
    record Prepared(ErasedKeys keys, String requestHash) {}
    byte[] randomHashKey = new byte[ErasureHasher.HASH_KEY_LENGTH];
    leader.host.getLoop().getRandom().nextBytes(randomHashKey);
    AdminOptions salt = AdminOptions.DEFAULT.withIdempotencyKey(call.options().idempotencyKey());
    return prepare(
            editor ->
                new Prepared(
                    ErasedKeys.hashKeys(editor, request, randomHashKey),
                    salt.idempotencyKey() == null
                        ? ""
                        : IdempotencyKeys.computeHash(new AdminEnvelope(request, salt))))
        .thenCompose(
            prepared ->
                quota.admitGrowth(
                    CatalogSize.estimateErasures(prepared.keys().toRecords(0, 0)),
                    CatalogQuota.Share.OPERATIONS,
                    () ->
                        ErasureSurvey.findLatestRowMicros(leader, request.keys().keySet())
                            .thenCompose(
                                latestRowMicros ->
                                    leader.execute(
                                        new Command.AddErasure(prepared.keys(), latestRowMicros),
                                        leader.createEmptyEvidence(),
                                        call.options(),
                                        prepared.requestHash()))));
  }

  private CompletableFuture<byte[]> importErasures(
      AdminEnvelope call, AdminRequest.ImportErasures request) {
    return prepare(editor -> CatalogGrowth.estimateImport(editor, request))
        .thenCompose(
            growth ->
                quota.admitGrowth(
                    growth,
                    CatalogQuota.Share.OPERATIONS,
                    () -> execute(call, leader.createEmptyEvidence())));
  }

  private CompletableFuture<byte[]> executeRollout(
      AdminEnvelope call, AdminRequest.Rollout request) {
    ShardSurvey.Scope scope = createScope(leader.createEditor(), request);
    return surveyRollout(scope)
        .thenCompose(
            evidence ->
                execute(call, evidence.withRoutes(List.of()))
                    .exceptionallyCompose(failure -> recordRefusedEvidence(evidence, failure))
                    .thenApply(reply -> AdminCodec.decodeReply(request, reply))
                    .thenApply(new RouteUsage(evidence)::addProcessCounts))
        .thenApply(AdminCodec::encodeChangeReply);
  }

  private CompletableFuture<byte[]> previewRollout(
      AdminRequest.PreviewRollout preview, AdminOptions options) {
    return prepare(
            editor ->
                preview.manifests().stream()
                    .map(manifest -> ManifestManager.importManifest(editor, manifest))
                    .toList())
        .thenCompose(
            manifests ->
                previewRollout(
                    preview.rollout(),
                    options,
                    editor ->
                        manifests.forEach(
                            manifest -> ManifestManager.registerManifest(editor, manifest))));
  }

  private CompletableFuture<byte[]> previewRollout(
      AdminRequest.Rollout request,
      AdminOptions options,
      Consumer<CatalogEditor> registerManifests) {
    CatalogEditor editor = leader.createEditor();
    registerManifests.accept(editor);
    ShardSurvey.Scope scope = createScope(editor, request);
    return surveyRollout(scope)
        .thenCompose(
            evidence ->
                leader
                    .previewOperation(
                        new Command.Execute(request),
                        evidence.withRoutes(List.of()),
                        options,
                        registerManifests)
                    .thenApply(reply -> AdminCodec.decodeReply(request, reply))
                    .thenApply(new RouteUsage(evidence)::addProcessCounts))
        .thenApply(AdminCodec::encodeReply);
  }

  private CompletableFuture<Evidence> surveyRollout(ShardSurvey.Scope scope) {
    return monitor
        .surveyWithRetries(scope)
        .thenCompose(first -> monitor.awaitRowsInFlight(scope, first));
  }

  /** A refused command changes nothing, but the lag that it found must outlast later writes. */
  private CompletableFuture<byte[]> recordRefusedEvidence(Evidence evidence, Throwable failure) {
    return Leader.getCause(failure) instanceof GenlockException refusal
            && refusal.getCode() == ErrorCode.GENERATION_NOT_MAINTAINED
        ? monitor.recordEvidence(evidence).thenCompose(_ -> CompletableFuture.failedFuture(refusal))
        : CompletableFuture.failedFuture(failure);
  }

  private ShardSurvey.Scope createScope(CatalogEditor editor, AdminRequest.Rollout request) {
    try {
      RoutePlan plan = RoutePlanner.createPlan(editor, request);
      return new ShardSurvey.Scope(
          plan.getNeededSourceIds(),
          plan.getNeededViewIds(),
          true,
          true,
          List.of(),
          AccessPolicy.findDeploymentNames(request),
          plan.getTargetSourceIds());
    } catch (GenlockException e) {
      // The state machine refuses it too, unless its idempotency key has a reply already.
      return new ShardSurvey.Scope(List.of(), List.of(), false, true, List.of(), null);
    }
  }

  /** The placement planner checks a reshard, and also starts it unless its reply must be saved. */
  private CompletableFuture<byte[]> startReshard(
      AdminRequest.ReshardKeyspace request, AdminOptions options) {
    String key = options.dryRun() ? null : options.idempotencyKey();
    byte[] firstReply =
        key == null
            ? null
            : leader.stateMachine.findReply(key, IdempotencyKeys.computeHash(request));
    if (firstReply != null) {
      return CompletableFuture.completedFuture(firstReply);
    }
    options.checkExpectedEpoch(leader.host.getImage().epoch());
    boolean savesReply =
        key != null && leader.host.getImage().hasClusterVersion(ClusterVersion.RELEASE_0_3);
    return leader
        .host
        .startReshard(request.keyspaceId(), request.shardCount(), options.dryRun() || savesReply)
        .thenCompose(
            _ ->
                savesReply
                    ? execute(
                        new AdminEnvelope(request, options.withExpectedEpoch(null)),
                        new Command.RecordReshard(
                            ReshardManager.findStart(leader.host.getImage(), request)),
                        leader.createEmptyEvidence())
                    : encodeReply(new EpochReply(leader.host.getImage().epoch())));
  }

  private CompletableFuture<byte[]> retireSource(AdminEnvelope call, String name) {
    ShardSurvey.Scope scope =
        ShardSurvey.Scope.ofSources(leader.stateMachine.getState().sources().getUnretiredIds(name));
    return surveySource(name)
        .thenCompose(first -> monitor.awaitRowsInFlight(scope, first))
        .thenCompose(evidence -> execute(call, evidence));
  }

  private CompletableFuture<byte[]> beginRestore(
      AdminEnvelope call, AdminRequest.BeginRestore request) {
    BackupDecoder decoder = leader.stateMachine.getBackupDecoder();
    return prepare(editor -> CatalogGrowth.measureRestore(editor, request, decoder, leader.host))
        .thenCompose(
            growth ->
                quota.admitGrowth(
                    growth,
                    CatalogQuota.Share.OPERATIONS,
                    () -> execute(call, leader.createEmptyEvidence())))
        .whenComplete((_, _) -> decoder.clear());
  }

  private CompletableFuture<byte[]> upgradeCluster(AdminEnvelope call) {
    int version = UpgradePlanner.selectVersion(leader.host);
    return execute(call, new Command.RaiseClusterVersion(version), leader.createEmptyEvidence());
  }

  private CompletableFuture<byte[]> deleteDeployment(
      AdminEnvelope call, AdminRequest.DeleteDeployment request) {
    return RecentReads.surveyDeployment(leader, request)
        .thenCompose(evidence -> execute(call, evidence));
  }

  private CompletableFuture<byte[]> collectGarbage(
      AdminEnvelope call, AdminRequest.CollectGarbage request) {
    long maxBytes = quota.getMaxEndedRecordBytes();
    return prepare(editor -> ExcessRecords.selectRecords(editor, maxBytes))
        .thenCompose(
            excess ->
                executeCollection(
                    call,
                    request,
                    excess.hasRecords()
                            && leader.host.getImage().hasClusterVersion(ClusterVersion.RELEASE_0_3)
                        ? new Command.CollectExcess(excess)
                        : new Command.Execute(request)));
  }

  private CompletableFuture<byte[]> executeCollection(
      AdminEnvelope call, AdminRequest.CollectGarbage request, Command.Operation operation) {
    return monitor
        .survey(EVERYTHING)
        .thenCompose(first -> monitor.awaitRowsInFlight(EVERYTHING, first))
        .thenCompose(
            evidence -> {
              CatalogEditor editor = leader.createEditor();
              return execute(call, operation, evidence.withRoutes(List.of()))
                  .thenCompose(
                      reply ->
                          leader.runInBackground(
                              () ->
                                  AdminCodec.encodeChangeReply(
                                      new StatusReporter(editor, evidence)
                                          .addSizes(AdminCodec.decodeReply(request, reply)))));
            });
  }

  private CompletableFuture<byte[]> reportStatus(AdminRequest.GetStatus request) {
    return prepare(editor -> StatusReporter.createScope(editor, request))
        .thenCompose(monitor::survey)
        .thenCompose(
            evidence -> {
              CatalogEditor editor = leader.createEditor();
              NodesReply nodes = leader.host.describeNodes();
              List<String> warnings = new ArrayList<>(erasures.listWarnings());
              for (Address voter : leader.host.listLaggingVoters()) {
                warnings.add(
                    "registry node %s stays behind the leader; check its disk and network"
                        .formatted(voter));
              }
              return leader.runInBackground(
                  () ->
                      StatusEncoder.encodeStatus(
                          request,
                          new StatusReporter(editor, evidence)
                              .createStatus(request, nodes)
                              .withAddedWarnings(warnings)));
            });
  }

  /** Records the earlier pushes first, so that the load's rows are not attributed to them. */
  private CompletableFuture<byte[]> beginLoad(AdminRequest.BeginLoad request, boolean dryRun) {
    return surveySource(request.source())
        .thenCompose(monitor::recordEvidence)
        .thenCompose(_ -> leader.awaitBarrier())
        .thenCompose(_ -> admission.beginLoad(request, dryRun))
        .thenApply(AdminCodec::encodeReply);
  }

  private CompletableFuture<byte[]> sealLoad(AdminEnvelope call, AdminRequest.SealLoad seal) {
    return surveySource(seal.source())
        .thenCompose(evidence -> execute(call, evidence))
        .thenApply(
            reply -> {
              if (!call.options().dryRun()) {
                ledger.releaseLoad(seal.source(), seal.generation());
              }
              return reply;
            });
  }

  private CompletableFuture<Evidence> surveySource(String name) {
    return monitor.surveySources(leader.stateMachine.getState().sources().getUnretiredIds(name));
  }

  private <T> CompletableFuture<T> prepare(Function<CatalogEditor, T> task) {
    return prepare(WorkQueue.GENERAL, task);
  }

  /** Runs {@code task} in the background, on a state that a deposed leader could not have. */
  private <T> CompletableFuture<T> prepare(WorkQueue queue, Function<CatalogEditor, T> task) {
    return leader
        .awaitBarrier()
        .thenCompose(
            _ -> {
              CatalogEditor editor = leader.createEditor();
              return leader.runInBackground(queue, () -> task.apply(editor));
            });
  }

  private CompletableFuture<byte[]> execute(AdminEnvelope call, Evidence evidence) {
    return admitGrowth(
        call.request(), () -> execute(call, new Command.Execute(call.request()), evidence));
  }

  private CompletableFuture<byte[]> executeDefinition(
      AdminEnvelope call, Command.Operation operation, CatalogSize growth) {
    return quota.admitGrowth(
        growth,
        CatalogQuota.Share.DEFINITIONS,
        () -> execute(call, operation, leader.createEmptyEvidence()));
  }

  private CompletableFuture<byte[]> admitGrowth(
      AdminRequest<?> request, Supplier<CompletableFuture<byte[]>> command) {

    CatalogSize growth =
        CatalogGrowth.estimateGrowth(
            request, leader.stateMachine.getState(), leader.host.getImage());
    if (growth.storeBytes() > 0) {
      quota.checkArchives(request);
    }
    return quota.admitGrowth(growth, CatalogQuota.Share.OPERATIONS, command);
  }

  private CompletableFuture<byte[]> execute(
      AdminEnvelope call, Command.Operation operation, Evidence evidence) {
    // Checkpoints are idempotent, and so frequent that their keys would evict all others.
    AdminOptions options =
        call.request() instanceof AdminRequest.CheckpointWriter
            ? call.options().withIdempotencyKey(null)
            : call.options();
    String requestHash =
        options.idempotencyKey() == null ? "" : IdempotencyKeys.computeHash(call.request());
    return leader.execute(operation, evidence, options, requestHash);
  }

  private static CompletableFuture<byte[]> encodeReply(Object reply) {
    return CompletableFuture.completedFuture(AdminCodec.encodeReply(reply));
  }

  private static byte[] encodeFailure(Throwable failure) {
    Throwable cause = Leader.getCause(failure);
    if (cause instanceof GenlockException refusal) {
      return AdminCodec.encodeFailure(refusal.getCode(), refusal.getMessage());
    }
    LOG.error("an administrative request failed", cause);
    return AdminCodec.encodeFailure(ErrorCode.INTERNAL, cause.toString());
  }

  private static void checkLength(String field, @Nullable String value) {
    if (value != null && value.length() > MAX_OPTION_LENGTH) {
      throw GenlockException.limitExceeded(
          "%s has %d characters; the limit is %d"
              .formatted(field, value.length(), MAX_OPTION_LENGTH));
    }
  }
}
