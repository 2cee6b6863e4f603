package dev.genlock.registry.catalog.machine;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.protocol.admin.GarbageReply;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.admin.UpgradeReply;
import dev.genlock.protocol.admin.WriteLedger;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.catalog.generation.CorrectionManager;
import dev.genlock.registry.catalog.generation.DataChangeManager;
import dev.genlock.registry.catalog.generation.DataSwitcher;
import dev.genlock.registry.catalog.generation.DataVersionManager;
import dev.genlock.registry.catalog.generation.DefinitionManager;
import dev.genlock.registry.catalog.generation.ErasureManager;
import dev.genlock.registry.catalog.generation.ExcessRecords;
import dev.genlock.registry.catalog.generation.GarbageCollector;
import dev.genlock.registry.catalog.generation.GenerationManager;
import dev.genlock.registry.catalog.generation.LayoutPins;
import dev.genlock.registry.catalog.generation.ManifestManager;
import dev.genlock.registry.catalog.generation.Ownership;
import dev.genlock.registry.catalog.generation.ReshardManager;
import dev.genlock.registry.catalog.generation.RestoreManager;
import dev.genlock.registry.catalog.generation.ShardRecoveryManager;
import dev.genlock.registry.catalog.generation.SourceManager;
import dev.genlock.registry.catalog.generation.StateConverter;
import dev.genlock.registry.catalog.generation.WriterManager;
import dev.genlock.registry.catalog.machine.CatalogSnapshot.RecentCommand;
import dev.genlock.registry.catalog.rollout.RolloutManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.CatalogState;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.LoadReservation;
import dev.genlock.registry.catalog.state.RetryRecords;
import dev.genlock.registry.catalog.state.SavedReply;
import dev.genlock.registry.host.CatalogHost;
import dev.genlock.registry.placement.ReshardStep;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Owns the catalog's replicated state, and makes every safety decision from that state and the
 * command alone. A command works on a {@link CatalogEditor}, which is kept only if it succeeds.
 */
public final class CatalogStateMachine {
  /** A command is refused if it commits later than this after its evidence was gathered. */
  private static final long MAX_COMMAND_AGE_MICROS = 10_000_000;

  private final CatalogHost host;
  private final LinkedHashMap<Long, RecentCommand> recentCommands = new LinkedHashMap<>();
  private final BackupDecoder backupDecoder = new BackupDecoder();
  private final Map<LoadReservation.LoadId, LoadReservation> reservations = new LinkedHashMap<>();
  private CatalogState state = CatalogState.EMPTY;
  private ReplyCache replies = new ReplyCache();
  private WriteLedger writes = new WriteLedger();
  private AuditLog auditLog = new AuditLog();

  public CatalogStateMachine(CatalogHost host) {
    this.host = host;
  }

  public CatalogState getState() {
    return state;
  }

  public List<LoadReservation> listReservations() {
    return List.copyOf(reservations.values());
  }

  public BackupDecoder getBackupDecoder() {
    return backupDecoder;
  }

  public HistoryReply getHistory(AdminRequest.GetHistory request) {
    return auditLog.findEntries(request);
  }

  /** See {@link ReplyCache#findReply}. */
  public byte @Nullable [] findReply(String idempotencyKey, String requestHash) {
    return replies.findReply(idempotencyKey, requestHash);
  }

  public boolean hasOutcome(String idempotencyKey) {
    return replies.containsKey(idempotencyKey);
  }

  /** Returns the failures of store nodes that were recorded after {@code time}. */
  public List<HistoryReply.Entry> listNodeFailures(Instant time) {
    return auditLog.listNodeFailures(time);
  }

  public List<HistoryReply.Entry> getAllHistory() {
    return auditLog.getEntries();
  }

  public RetryRecords getRetryRecords() {
    return new RetryRecords(replies.getEntries(), writes.getEntries());
  }

  public void recordLivenessChange(List<String> nodeIds, boolean live, long epoch, long nowMicros) {
    auditLog.addLivenessChange(nodeIds, live, epoch, Timestamps.toInstant(nowMicros));
  }

  /** Applies a committed command and returns the encoded reply. */
  public byte[] applyCommand(Command command, ImageEditor image, long nowMicros) {
    checkFirstAndTimely(command, nowMicros);
    String key = command.options().idempotencyKey();
    byte[] firstReply = key == null ? null : replies.findReply(key, command.requestHash());
    if (firstReply != null) {
      return firstReply;
    }
    CatalogEditor editor =
        new CatalogEditor(state, image, nowMicros, command.rollbackWindowMicros(), false);
    boolean concernsNodes =
        image.hasClusterVersion(ClusterVersion.RELEASE_0_3) && concernsNodes(command.operation());
    byte[] reply;
    try {
      reply = AdminCodec.encodeChangeReply(executeCommand(command, editor));
    } catch (GenlockException e) {
      // A delayed attempt of the same call must not succeed after the caller was refused.
      if (key != null && !e.getCode().isRetryable()) {
        Refusal refusal = new Refusal(e.getCode(), e.getMessage());
        replies.add(
            new SavedReply(
                key, command.requestHash(), nowMicros, new byte[0], refusal, concernsNodes));
      }
      throw e;
    }
    state = editor.toState();
    editor.restoredRetryRecords.replies().stream()
        .filter(restored -> !restored.concernsNodes())
        .filter(restored -> !restored.key().equals(key) && !replies.containsKey(restored.key()))
        .forEach(replies::add);
    editor.restoredRetryRecords.writes().forEach(writes::addEntry);
    if (key != null) {
      replies.add(
          new SavedReply(key, command.requestHash(), nowMicros, reply, null, concernsNodes));
    }
    editor.restoredHistory.forEach(auditLog::add);
    for (CatalogEditor.Change change : editor.getChanges()) {
      auditLog.add(
          new HistoryReply.Entry(
              editor.getEpoch(),
              Timestamps.toInstant(nowMicros),
              command.options().caller(),
              change.action(),
              change.summary(),
              change.subjects(),
              change.manifestIndexes(),
              change.subjectKinds()));
    }
    return reply;
  }

  /** Converts the state after the cluster version in {@code image} rose without a command. */
  public void convertState(ImageEditor image, long nowMicros) {
    CatalogEditor editor = new CatalogEditor(state, image, nowMicros, 0, false);
    StateConverter.convertState(editor, auditLog.getEntries());
    state = editor.toState();
  }

  /** Returns the encoded reply that a command would get now, and changes nothing. */
  public byte[] previewCommand(
      Command command, ClusterImage image, long nowMicros, Consumer<CatalogEditor> setUp) {
    CatalogEditor editor =
        new CatalogEditor(
            state, new ImageEditor(image), nowMicros, command.rollbackWindowMicros(), true);
    setUp.accept(editor);
    return AdminCodec.encodeReply(executeCommand(command, editor));
  }

  /** The result encodes the present state, on any thread. */
  public Supplier<byte[]> captureSnapshot() {
    CatalogState captured = state;
    List<SavedReply> replyEntries = replies.getEntries();
    List<HistoryReply.Entry> history = auditLog.getEntries();
    List<WriteLedger.Entry> writeEntries = writes.getEntries();
    List<RecentCommand> commands = List.copyOf(recentCommands.values());
    List<LoadReservation> loads = listReservations();
    return () ->
        MessageCodec.encodeVersioned(
            CatalogSnapshot.FORMAT_VERSION,
            CatalogSnapshot.of(captured, replyEntries, writeEntries, history, commands, loads));
  }

  /** Decodes on any thread. The result replaces the state. */
  public Runnable decodeSnapshot(byte[] bytes) {
    CatalogSnapshot snapshot =
        MessageCodec.decodeVersioned(CatalogSnapshot.FORMAT_VERSION, bytes, CatalogSnapshot.class);
    CatalogState decoded = snapshot.toState();
    return () -> {
      state = decoded;
      replies = new ReplyCache();
      snapshot.replies().forEach(replies::add);
      writes = new WriteLedger();
      if (snapshot.writes() != null) {
        snapshot.writes().forEach(writes::addEntry);
      }
      auditLog = new AuditLog();
      snapshot.history().forEach(auditLog::add);
      reservations.clear();
      if (snapshot.reservations() != null) {
        snapshot.reservations().forEach(entry -> reservations.put(entry.load(), entry));
      }
      recentCommands.clear();
      snapshot.recentCommands().forEach(command -> recentCommands.put(command.id(), command));
    };
  }

  /**
   * The log may hold a submission twice. An id is remembered until its command is too old to be
   * accepted, so neither a success nor a refusal is ever decided again.
   */
  private void checkFirstAndTimely(Command command, long nowMicros) {
    while (!recentCommands.isEmpty()
        && nowMicros - recentCommands.firstEntry().getValue().timeMicros()
            > MAX_COMMAND_AGE_MICROS) {
      recentCommands.pollFirstEntry();
    }
    long gatheredMicros = command.evidence().gatheredMicros();
    RecentCommand recent = new RecentCommand(command.id(), Math.max(nowMicros, gatheredMicros));
    if (recentCommands.putIfAbsent(command.id(), recent) != null) {
      throw new GenlockException(ErrorCode.UNAVAILABLE, "the command was committed twice");
    }
    if (nowMicros - gatheredMicros > MAX_COMMAND_AGE_MICROS) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "the command took %d ms to commit, so its evidence is out of date; retry"
              .formatted((nowMicros - gatheredMicros) / 1000));
    }
  }

  private Object executeCommand(Command command, CatalogEditor editor) {
    editor.rulesVersion = command.rulesVersion();
    editor.hasRelease1Rules = command.rulesVersion() == 0 && host.hasRelease1Rules();
    command.options().checkExpectedEpoch(editor.getEpoch());
    if (!isAllowedDuringRestore(command.operation())) {
      RestoreManager.checkNotRestoring(editor);
    }
    SourceManager.recordObservations(editor, command.evidence().sources());
    String caller = command.options().caller();
    switch (command.operation()) {
      case Command.Execute execute -> {
        return executeRequest(execute.request(), editor, command.evidence(), caller);
      }
      case Command.Define define -> {
        Ownership.checkDefinitions(editor, define.definitions(), command.options().ownedNames());
        return new DefinitionManager(
                editor, define.memory(), id -> host.createShards(editor.image, id))
            .applyDefinitions(define.definitions(), define.checkMemory());
      }
      case Command.Backfill backfill ->
          GenerationManager.backfillView(editor, backfill.request(), backfill.memory());
      case Command.RegisterManifest register ->
          ManifestManager.registerManifest(editor, register.manifest());
      case Command.CompleteBackfills complete ->
          GenerationManager.completeBackfills(editor, complete.reports());
      case Command.RaiseClusterVersion raise -> {
        return raiseClusterVersion(editor, raise.version());
      }
      case Command.StageDataChange stage -> {
        return DataChangeManager.beginChange(
            editor, stage.request(), command.options(), stage.memory(), command.evidence());
      }
      case Command.AdvanceDataChange advance ->
          DataSwitcher.advanceChange(editor, advance.reports(), command.evidence());
      case Command.FailDataChange fail ->
          DataChangeManager.failChange(editor, fail.source(), fail.changeId(), fail.cause());
      case Command.ExpireDataVersions _ -> DataVersionManager.expireVersions(editor);
      case Command.AddErasure add -> {
        return ErasureManager.addErasure(editor, add.keys(), add.latestRowMicros());
      }
      case Command.ConfirmPurge confirm -> ErasureManager.confirmPurge(editor, confirm.epoch());
      case Command.FailWork(NodeMessage.WorkFailed failure)
          when failure.kind() == NodeMessage.WorkKind.RESHARD ->
          ReshardManager.failReshard(editor, failure);
      case Command.FailWork(NodeMessage.WorkFailed failure) ->
          GenerationManager.failBackfill(editor, failure);
      case Command.RecoverShard recover -> {
        return recoverShard(editor, recover);
      }
      case Command.Refuse(Refusal refusal, _) ->
          throw new GenlockException(refusal.code(), refusal.message());
      case Command.CollectExcess(ExcessRecords excess) -> {
        GarbageReply reply = GarbageCollector.collectGarbage(editor, command.evidence());
        excess.removeRecords(editor);
        return reply;
      }
      case Command.ReserveMemory(LoadReservation reservation) ->
          reservations.put(reservation.load(), reservation);
      case Command.ReleaseMemory release -> reservations.remove(release.load());
      case Command.RecordReshard(ReshardStep.Start start) -> {
        if (start != null) {
          host.applyReshardStep(editor.image, start);
          ReshardManager.checkStarted(editor, start);
        }
      }
      case Command.RecordEvidence _ -> {}
    }
    return new EpochReply(editor.getEpoch());
  }

  private EpochReply recoverShard(CatalogEditor editor, Command.RecoverShard recover) {
    int shardId = recover.shardId();
    ShardRecoveryManager.Survivor survivor = recover.survivor();
    List<String> losses = List.of();
    if (!ReshardManager.abandonShard(editor, shardId)) {
      host.forceRecovery(editor.image, shardId, survivor == null ? null : survivor.process());
      losses = ShardRecoveryManager.recordLosses(editor, shardId, survivor);
    }
    editor.recordChange(HistoryReply.RECOVER_SHARD, "shard " + shardId, List.of());
    return new EpochReply(editor.getEpoch(), losses);
  }

  private UpgradeReply raiseClusterVersion(CatalogEditor editor, int version) {
    int previousVersion = editor.image.getClusterVersion();
    host.raiseClusterVersion(editor.image, version);
    if (version > previousVersion) {
      StateConverter.convertState(editor, auditLog.getEntries());
      editor.recordChange("upgrade cluster", "version " + version, List.of());
    }
    return new UpgradeReply(editor.getEpoch(), previousVersion, editor.image.getClusterVersion());
  }

  private static boolean concernsNodes(Command.Operation operation) {
    return operation instanceof Command.RecoverShard
        || operation instanceof Command.RecordReshard
        || (operation instanceof Command.Refuse refuse && refuse.concernsNodes())
        || (operation instanceof Command.Execute execute && isAboutNodes(execute.request()));
  }

  /** Returns whether the outcome of {@code request} says nothing about a restored cluster. */
  public static boolean isAboutNodes(AdminRequest<?> request) {
    return request instanceof AdminRequest.ReshardKeyspace
        || (request instanceof AdminRequest.MembershipChange
            && !(request instanceof AdminRequest.PinKeyspace));
  }

  private static boolean isAllowedDuringRestore(Command.Operation operation) {
    return switch (operation) {
      case Command.CompleteBackfills _,
          Command.ConfirmPurge _,
          Command.FailWork _,
          Command.RecoverShard _,
          Command.Refuse _,
          Command.RecordReshard _,
          Command.ReserveMemory _,
          Command.ReleaseMemory _,
          Command.RecordEvidence _ ->
          true;
      case Command.Execute(AdminRequest<?> request) ->
          request instanceof AdminRequest.UploadCatalogPart
              || request instanceof AdminRequest.BeginRestore
              || request instanceof AdminRequest.FinishRestore
              || request instanceof AdminRequest.ImportErasures
              || request instanceof AdminRequest.RecordWrite
              || request instanceof AdminRequest.MembershipChange;
      default -> false;
    };
  }

  private Object executeRequest(
      AdminRequest<?> request, CatalogEditor editor, Evidence evidence, String caller) {
    return switch (request) {
      case AdminRequest.Rollout rollout -> RolloutManager.executeRollout(editor, rollout, evidence);
      case AdminRequest.SealLoad seal -> SourceManager.sealLoad(editor, seal, evidence);
      case AdminRequest.SealReplace seal -> DataChangeManager.sealReplace(editor, seal);
      case AdminRequest.AbandonDataChange abandon ->
          DataChangeManager.abandonChange(editor, abandon, caller);
      case AdminRequest.ImportErasures records -> ErasureManager.importErasures(editor, records);
      case AdminRequest.DropErasures drop -> ErasureManager.dropErasures(editor, drop);
      case AdminRequest.OpenWriter open -> WriterManager.openWriter(editor, open);
      case AdminRequest.RecordWrite write ->
          writes.recordWrite(
              write, editor.getSource(write.source(), write.generation()).id(), editor.nowMicros);
      case AdminRequest.CollectGarbage _ -> GarbageCollector.collectGarbage(editor, evidence);
      case AdminRequest.Change change -> {
        executeChange(change, editor, evidence);
        yield new EpochReply(editor.getEpoch());
      }
      default -> throw new IllegalArgumentException("not a command: " + request);
    };
  }

  private void executeChange(AdminRequest.Change change, CatalogEditor editor, Evidence evidence) {
    switch (change) {
      case AdminRequest.StopView stop -> GenerationManager.stopView(editor, stop);
      case AdminRequest.RetireView retire -> GenerationManager.retireView(editor, retire);
      case AdminRequest.RetireSource retire ->
          GenerationManager.retireSource(editor, retire, evidence);
      case AdminRequest.DeleteDeployment delete ->
          RolloutManager.deleteDeployment(editor, delete, evidence);
      case AdminRequest.CheckpointWriter checkpoint ->
          WriterManager.checkpointWriter(editor, checkpoint);
      case AdminRequest.RecordCorrection correction ->
          CorrectionManager.recordCorrection(editor, correction);
      case AdminRequest.FinishCorrection finish ->
          CorrectionManager.finishCorrection(editor, finish);
      case AdminRequest.CloseWriter close -> WriterManager.closeWriter(editor, close);
      case AdminRequest.UploadCatalogPart part -> RestoreManager.uploadCatalogPart(editor, part);
      case AdminRequest.BeginRestore begin ->
          RestoreManager.beginRestore(
              editor, begin, backupDecoder::takeCatalog, id -> host.createShards(editor.image, id));
      case AdminRequest.FinishRestore finish -> RestoreManager.finishRestore(editor, finish);
      case AdminRequest.DrainNode drain -> {
        host.setDraining(editor.image, drain.nodeId(), !drain.cancel());
        editor.recordChange(
            drain.cancel() ? "cancel drain" : "drain", drain.nodeId(), List.of(drain.nodeId()));
      }
      case AdminRequest.RemoveNode remove -> {
        host.removeNode(editor.image, remove.nodeId());
        editor.recordChange("remove node", remove.nodeId(), List.of(remove.nodeId()));
      }
      case AdminRequest.RecoverShard recover -> {
        if (editor.rulesVersion == 0 || !ReshardManager.abandonShard(editor, recover.shardId())) {
          host.forceRecovery(editor.image, recover.shardId(), null);
          SourceManager.recordDataLoss(editor, recover.shardId());
        }
        editor.recordChange(HistoryReply.RECOVER_SHARD, "shard " + recover.shardId(), List.of());
      }
      case AdminRequest.PinKeyspace pin -> LayoutPins.pinLayout(editor, pin);
      case AdminRequest.CancelReshard cancel ->
          ReshardManager.cancelReshard(editor, cancel.keyspaceId());
      case AdminRequest.BackfillView _, AdminRequest.ReshardKeyspace _ ->
          throw new IllegalArgumentException("not a command: " + change);
    }
  }
}
