package dev.genlock.registry.catalog.continuity;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.protocol.admin.AdminRequest.CheckpointWriter;
import dev.genlock.protocol.control.NodeStatus.Interval;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** What a checkpoint proves. The projections of its source generation inherit it. */
public record CheckpointProof(Interval interval, List<Gap> gaps) {

  /** Records a checkpoint of {@code writer}, whose token the caller has checked. */
  public static CheckpointProof addCheckpoint(
      ProgressEditor editor, WriterState writer, CheckpointWriter request, long nowMicros) {
    SourceProgress progress = editor.toProgress();
    WriterState updated = writer.withCheckpoint(request, request.positions(), nowMicros);
    WriterState.Checkpoint previous = writer.checkpoint();
    long endMicros = Objects.requireNonNull(updated.checkpoint()).provenMicros();
    long startMicros = endMicros;
    List<Gap> gaps = new ArrayList<>();
    if (previous == null) {
      // The first stream after loads starts wherever its operator chose; nothing was resumed.
      if (progress.streamMicros() == NONE
          && !progress.covered().isEmpty()
          && !request.positions().isEmpty()) {
        startMicros = Math.min(endMicros, progress.getLastProgressMicros());
      }
    } else if (!Collections.disjoint(previous.positions().keySet(), request.positions().keySet())
        || (previous.token() == writer.token()
            && !editor.isLate(previous.timeMicros(), nowMicros))) {
      startMicros = previous.provenMicros();
    } else {
      long silentMicros = writer.getLagStartMicros(progress.fullLoadMicros());
      if (editor.isLate(silentMicros, endMicros)
          && !editor.isLate(progress.getLastProgressMicros(), endMicros)) {
        String reason = "writer " + writer.name() + " stopped and resumed without positions";
        gaps.add(new Gap(silentMicros, endMicros, reason));
      }
    }
    if (!request.skipped().isEmpty()) {
      gaps.add(
          new Gap(
              startMicros,
              nowMicros,
              WriterCheckpoint.describeSkip(writer.name(), request.skipped())));
    }
    if (!progress.covered().isEmpty()) {
      // A replay of history from before the first proof opens no gap.
      long firstMicros = progress.covered().getFirst().startMicros();
      startMicros = Math.max(startMicros, firstMicros);
      endMicros = Math.max(endMicros, firstMicros);
    }
    CheckpointProof proof = new CheckpointProof(new Interval(startMicros, endMicros), gaps);
    proof.addProof(editor);
    editor.putWriter(updated);
    return proof;
  }

  /** Records this proof in an older generation, which the rows of {@code feeder} also reach. */
  public void inheritProof(
      ProgressEditor editor, WriterState feeder, long nowMicros, boolean hasRelease1Rules) {
    if (hasRelease1Rules) {
      addProof(editor);
      return;
    }
    SourceProgress progress = editor.toProgress();
    Handover handover = new Handover(progress.writers().values(), feeder);
    WriterState behind = handover.findWriterBeforeStart();
    if (behind != null && behind.open()) {
      // That writer has yet to deliver the records that the feeder passed over.
      return;
    }
    if (behind != null && feeder.openedMicros() > progress.snapshotMicros()) {
      long startMicros = Math.min(behind.getLagStartMicros(NONE), feeder.openedMicros());
      String reason = "writer " + behind.name() + " was closed before the start of its successor";
      editor.addGap(new Gap(startMicros, feeder.openedMicros(), reason));
    }
    boolean redundant =
        handover.isFeederRedundant(
            writer ->
                !editor.isLate(writer.getLagStartMicros(progress.fullLoadMicros()), nowMicros));
    (redundant ? new CheckpointProof(interval, List.of()) : this).addProof(editor);
  }

  private void addProof(ProgressEditor editor) {
    editor.addStreamProgress(List.of(interval));
    gaps.forEach(editor::addGap);
  }
}
