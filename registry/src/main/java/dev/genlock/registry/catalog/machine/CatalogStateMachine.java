package dev.genlock.registry.catalog.machine;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.registry.catalog.generation.RestoreManager;
import dev.genlock.registry.catalog.generation.SourceManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.CatalogState;
import dev.genlock.registry.catalog.state.LoadReservation;
import dev.genlock.registry.catalog.state.RetryRecords;
import dev.genlock.registry.catalog.state.SavedReply;
import dev.genlock.registry.catalog.tables.CatalogTables;
import dev.genlock.registry.catalog.tables.ReplyCache;
import dev.genlock.registry.host.CatalogCommand;
import dev.genlock.registry.host.CatalogHost;
import dev.genlock.registry.host.CommandHost;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Executes the catalog's commands on the leader. A command works on a {@link CommandContext}, which
 * is kept only if it succeeds.
 */
public final class CatalogStateMachine {
  /** A command is refused if it is executed later than this after its evidence was gathered. */
  private static final long MAX_COMMAND_AGE_MICROS = 10_000_000;

  private final CatalogHost host;

  private final BackupDecoder backupDecoder = new BackupDecoder();

  public CatalogStateMachine(CatalogHost host) {
    this.host = host;
  }

  public CatalogState getState() {
    return host.getCatalogTables().state();
  }

  public List<LoadReservation> listReservations() {
    return List.copyOf(host.getCatalogTables().reservations().values());
  }

  public BackupDecoder getBackupDecoder() {
    return backupDecoder;
  }

  public HistoryReply getHistory(AdminRequest.GetHistory request) {
    return host.getCatalogTables().auditLog().findEntries(request);
  }

  /** See {@link ReplyCache#findReply}. */
  public byte @Nullable [] findReply(String idempotencyKey, String requestHash) {
    return host.getCatalogTables().replies().findReply(idempotencyKey, requestHash);
  }

  public boolean hasOutcome(String idempotencyKey) {
    return host.getCatalogTables().replies().containsKey(idempotencyKey);
  }

  /** Returns the failures of store nodes that were recorded after {@code time}. */
  public List<HistoryReply.Entry> listLivenessChanges(Instant time, long epoch) {
    return host.getCatalogTables().auditLog().listLivenessChanges(time, epoch);
  }

  public List<HistoryReply.Entry> getAllHistory() {
    return host.getCatalogTables().auditLog().getEntries();
  }

  public RetryRecords getRetryRecords() {
    return host.getCatalogTables().getRetryRecords();
  }

  /**
   * Returns the encoded reply to {@code command}, as a {@link CatalogCommand} does. It runs off the
   * loop, so it reads the state only from {@code commandHost}.
   */
  public byte[] executeCommand(
      PreparedCommand command, CommandHost commandHost, ImageEditor image, long nowMicros) {
    checkEvidenceAge(command, nowMicros);
    CatalogTables tables = commandHost.getCatalogTables();
    String key = command.options().idempotencyKey();
    byte[] firstReply = key == null ? null : tables.replies().findReply(key, command.requestHash());
    if (firstReply != null) {
      return firstReply;
    }
    CommandContext context = createContext(command, commandHost, image, nowMicros, false);
    byte[] reply;
    try {
      reply = AdminCodec.encodeChangeReply(executeOperation(command, context));
    } catch (GenlockException e) {
      // A delayed attempt of the same call must not succeed after the caller was refused.
      if (!e.getCode().isRetryable()) {
        Refusal refusal = Refusal.fromException(e);
        commandHost.setCatalogTables(saveReply(tables, command, nowMicros, new byte[0], refusal));
      }
      throw e;
    }
    commandHost.setCatalogTables(
        saveReply(context.toTables(tables), command, nowMicros, reply, null));
    return reply;
  }

  /** Returns the encoded reply that a command would get now, and changes nothing. */
  public byte[] previewCommand(
      PreparedCommand command, ClusterImage image, long nowMicros, Consumer<CatalogEditor> setUp) {
    CommandContext context =
        createContext(command, host.createCommandHost(), new ImageEditor(image), nowMicros, true);
    setUp.accept(context.editor);
    return AdminCodec.encodeReply(executeOperation(command, context));
  }

  private static Object executeOperation(PreparedCommand command, CommandContext context) {
    CatalogEditor editor = context.editor;
    command.options().checkExpectedEpoch(editor.getEpoch());
    if (!command.operation().isAllowedDuringRestore()) {
      RestoreManager.checkNotRestoring(editor);
    }
    SourceManager.recordObservations(editor, command.evidence().sources());
    return command.operation().action().apply(context);
  }

  private CommandContext createContext(
      PreparedCommand command,
      CommandHost commandHost,
      ImageEditor image,
      long nowMicros,
      boolean dryRun) {
    CatalogEditor editor =
        new CatalogEditor(
            commandHost.getCatalogTables().state(),
            image,
            nowMicros,
            command.rollbackWindowMicros(),
            dryRun);
    return new CommandContext(command, editor, commandHost, backupDecoder);
  }

  private CatalogTables saveReply(
      CatalogTables tables,
      PreparedCommand command,
      long nowMicros,
      byte[] reply,
      @Nullable Refusal refusal) {
    String key = command.options().idempotencyKey();
    if (key == null) {
      return tables;
    }
    SavedReply saved =
        new SavedReply(
            key,
            command.requestHash(),
            nowMicros,
            reply,
            refusal,
            command.operation().isMembershipOperation());
    return tables.withReplies(tables.replies().withEntries(List.of(saved)));
  }

  private static void checkEvidenceAge(PreparedCommand command, long nowMicros) {
    long ageMicros = nowMicros - command.evidence().gatheredMicros();
    if (ageMicros > MAX_COMMAND_AGE_MICROS) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "the command waited for %d ms, so its evidence is out of date; retry"
              .formatted(ageMicros / 1000));
    }
  }
}
