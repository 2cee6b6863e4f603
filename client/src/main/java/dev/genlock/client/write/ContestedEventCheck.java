package dev.genlock.client.write;

import dev.genlock.client.WriteResult;
import dev.genlock.core.row.ContestedRows;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.StreamOrigin;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Decides the events of one write that a later grouping has contested. They are written to the
 * first grouping again, behind any retraction that was sent with them. Those that it supersedes are
 * outdated, unless they would win in the later grouping, because the first one also reports an
 * event beyond its retention or of an erased key as superseded. For the others the groupings
 * disagree, which only an ingest node can resolve.
 */
final class ContestedEventCheck {
  /** Receives each row of a write that is superseded, contested or both. */
  interface RowObserver {
    void observeRow(RowBlockReader row, boolean isSuperseded);
  }

  /** Starts a write of {@code part}. */
  interface PartWriter {
    CompletableFuture<WriteResult> writePart(WritePart part, int rowCount, RowObserver observer);
  }

  private final List<WritePart> parts;
  private final List<CompletableFuture<WriteResult>> partResults;
  private final PartWriter writer;
  private final Set<ByteBuffer> contestedWinnerIds = new HashSet<>();

  /** {@code partResults} may be filled until {@link #completeAfterCheck} is called. */
  ContestedEventCheck(
      List<WritePart> parts, List<CompletableFuture<WriteResult>> partResults, PartWriter writer) {
    this.parts = parts;
    this.partResults = partResults;
    this.writer = writer;
  }

  /** The {@link RowObserver} for the writes of {@code parts}. */
  void observePartRow(RowBlockReader row, boolean isSuperseded) {
    if (!isSuperseded) {
      contestedWinnerIds.add(ContestedRows.encodeId(row));
    }
  }

  /** Completes {@code result} once all parts are done and their contested events are decided. */
  void completeAfterCheck(CompletableFuture<WriteResult> result) {
    CompletableFuture<WriteResult> saved = new CompletableFuture<>();
    WritePart.completeAfter(partResults, saved);
    CompletableFuture<?> unused =
        saved.whenComplete(
            (counts, error) -> {
              if (error != null) {
                result.completeExceptionally(error);
              } else if (partResults.stream()
                  .allMatch(part -> part.join().contestedRowIds().isEmpty())) {
                result.complete(counts);
              } else {
                rewriteEvents(counts, result);
              }
            });
  }

  private void rewriteEvents(WriteResult counts, CompletableFuture<WriteResult> result) {
    Set<ByteBuffer> contestedIds = new HashSet<>();
    partResults.forEach(part -> contestedIds.addAll(part.join().contestedRowIds()));
    WritePart first = parts.get(0);
    RowBlockWriter rows = new RowBlockWriter();
    Set<ByteBuffer> liveIds = new HashSet<>();
    for (RowBlockReader row = new RowBlockReader(first.block()); row.next(); ) {
      ByteBuffer id = ContestedRows.encodeId(row);
      if (contestedIds.contains(id)) {
        liveIds.add(id);
        rows.append(row.getTableId(), row);
      }
    }
    if (liveIds.isEmpty()) {
      // The first grouping got no copies of them, because they lost a tie there.
      result.complete(counts);
      return;
    }
    Set<ByteBuffer> supersededIds = new HashSet<>();
    CompletableFuture<WriteResult> rewritten =
        writer.writePart(
            new WritePart(first.keyspaceId(), rows.toByteArray(), first.mode()),
            rows.getRowCount(),
            (row, isSuperseded) -> {
              if (isSuperseded) {
                supersededIds.add(ContestedRows.encodeId(row));
              }
            });
    CompletableFuture<WriteResult> checked = new CompletableFuture<>();
    WritePart.completeAfter(List.of(CompletableFuture.completedFuture(counts), rewritten), checked);
    CompletableFuture<?> unused =
        checked.whenComplete(
            (none, error) -> {
              if (error != null) {
                result.completeExceptionally(error);
              } else {
                supersededIds.removeAll(contestedWinnerIds);
                liveIds.removeAll(supersededIds);
                completeWrite(counts, liveIds, result);
              }
            });
  }

  private void completeWrite(
      WriteResult counts, Set<ByteBuffer> liveIds, CompletableFuture<WriteResult> result) {
    for (int index = 0; index < parts.size(); index++) {
      WritePart part = parts.get(index);
      RowBlockReader row = new RowBlockReader(part.block());
      row.next();
      if (!StreamOrigin.isPresent(part.block(), row.getRowOffset())
          && partResults.get(index).join().contestedRowIds().stream().anyMatch(liveIds::contains)) {
        result.completeExceptionally(Objects.requireNonNull(part.collisions()).createRefusal());
        return;
      }
    }
    result.complete(
        new WriteResult(
            counts.rowCount(), counts.supersededRowCount(), counts.tiedRowCount(), liveIds));
  }
}
