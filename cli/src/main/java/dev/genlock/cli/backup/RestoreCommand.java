package dev.genlock.cli.backup;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.GatewayOptions;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.RowProgressBar;
import dev.genlock.cli.erasure.ErasureFile;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Erasure;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.protocol.admin.ErasureReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Verifies a backup, installs its catalog, writes its rows, and then makes its views readable. */
@Command(
    name = "restore",
    description =
        "Restore a backup into a new, empty cluster of any size. After an interruption, run it again.")
public final class RestoreCommand implements Callable<Integer> {
  /** Half of the client's write buffer, above which it refuses writes. */
  private static final long MAX_UNSAVED_BYTES = 32 << 20;

  private static final Duration BACKFILL_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private record UnsavedBlock(CompletableFuture<Void> saved, int byteCount) {}

  @Mixin private GatewayOptions gatewayOptions;
  @Mixin private Output output;

  @Parameters(paramLabel = "DIR", description = "The directory that genlock backup wrote.")
  private Path backupDirectory;

  @Option(
      names = "--no-gap",
      description =
          "Record no gap in the sources. Use it only if every writer was stopped before the backup began.")
  private boolean noGap;

  @Option(
      names = "--skip-generations",
      paramLabel = "N",
      defaultValue = "100",
      description =
          "Leave N source generation numbers unused, because the old cluster may have issued them after the backup. Default: ${DEFAULT-VALUE}.")
  private int skippedGenerationCount;

  @Option(
      names = "--erasures",
      paramLabel = "FILE|DIR",
      description =
          "Also apply the erasures of this export or newer backup, before any row is written. Repeatable.")
  private List<Path> erasurePaths = List.of();

  private final ArrayDeque<UnsavedBlock> unsavedBlocks = new ArrayDeque<>();
  private long unsavedBytes;

  @Override
  public Integer call() throws IOException, InterruptedException {
    BackupDirectory directory = BackupDirectory.open(backupDirectory);
    BackupIndex index = directory.readIndex();
    List<byte[]> catalogParts = CatalogReply.splitCatalog(directory.readCatalog());
    List<Erasure> erasures = readErasures(directory);
    try (RowProgressBar bar = new RowProgressBar(output.isInteractive())) {
      bar.startPhase("Verifying", index.countRows());
      for (BackupIndex.Source source : index.sources()) {
        directory.readRows(source.table(), _ -> {});
        bar.addRows(source.rowCount());
      }
      try (GenlockClient client = gatewayOptions.connectToStores()) {
        int uploadedCount = catalogParts.size() - 1;
        for (int partIndex = 0; partIndex < uploadedCount; partIndex++) {
          client.callAdmin(
              new AdminRequest.UploadCatalogPart(
                  index.id(), partIndex, catalogParts.get(partIndex)));
        }
        client.callAdmin(
            new AdminRequest.BeginRestore(
                index.id(),
                catalogParts.getLast(),
                uploadedCount,
                skippedGenerationCount,
                index.getCopiedVersions()));
        ErasureFile.importRecords(client, erasures);
        ErasureFile.waitForErasures(client, ErasureReply.State.EXECUTED);
        bar.startPhase("Writing", index.countRows());
        for (BackupIndex.Source source : index.sources()) {
          directory.readRows(
              source.table(), block -> writeBlock(client, source.table().keyspaceId(), block, bar));
        }
        unsavedBlocks.forEach(block -> block.saved().join());
        finishRestore(client, index.id());
      }
    }
    output.printResult(index, () -> formatResult(index));
    return ExitCodes.SUCCESS;
  }

  private List<Erasure> readErasures(BackupDirectory directory) throws IOException {
    List<Erasure> erasures = new ArrayList<>(directory.readErasures());
    for (Path path : erasurePaths) {
      erasures.addAll(
          Files.isDirectory(path)
              ? BackupDirectory.open(path).readErasures()
              : ErasureFile.read(path));
    }
    return erasures;
  }

  private void writeBlock(GenlockClient client, int keyspaceId, byte[] block, RowProgressBar bar) {
    while (!unsavedBlocks.isEmpty() && unsavedBytes + block.length > MAX_UNSAVED_BYTES) {
      UnsavedBlock oldest = unsavedBlocks.removeFirst();
      oldest.saved().join();
      unsavedBytes -= oldest.byteCount();
    }
    int rowCount = BackupDirectory.countRows(block);
    CompletableFuture<Void> saved =
        client
            .writeBlockAsync(keyspaceId, block, ClientRequest.WriteKind.RESTORE, null)
            .thenRun(() -> bar.addRows(rowCount));
    unsavedBlocks.add(new UnsavedBlock(saved, block.length));
    unsavedBytes += block.length;
  }

  private void finishRestore(GenlockClient client, String backupId) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + BACKFILL_TIMEOUT.toNanos();
    while (true) {
      try {
        client.callAdmin(new AdminRequest.FinishRestore(backupId, !noGap));
        return;
      } catch (GenlockException e) {
        if (e.getCode() != ErrorCode.GENERATION_NOT_READY
            || System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private String formatResult(BackupIndex index) {
    String text =
        "Restored backup %s: the catalog and %d rows. Restart the clients of the old cluster."
            .formatted(index.id(), index.countRows());
    if (erasurePaths.isEmpty()) {
      text +=
          "%nIf keys were erased after the backup, apply that with 'genlock erasures import'."
              .formatted();
    }
    return noGap
        ? text
        : "%s%nEach source has a gap from %s, until its writers resume or a snapshot is loaded with --mode replace."
            .formatted(text, index.time());
  }
}
