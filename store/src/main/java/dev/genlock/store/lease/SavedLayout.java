package dev.genlock.store.lease;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Tracks up to which epoch the node's disk has the layout. A salvage interprets the rows by that
 * layout, so a step that makes an older one useless waits for it.
 */
public final class SavedLayout {
  private final LongSupplier getImageEpoch;
  private Consumer<Runnable> saver = Runnable::run;
  private long savedEpoch;
  private long requestedEpoch;

  SavedLayout(LongSupplier getImageEpoch) {
    this.getImageEpoch = getImageEpoch;
  }

  /** {@code newSaver} saves the present image's layout, and then runs its argument on the loop. */
  public void setSaver(Consumer<Runnable> newSaver) {
    saver = newSaver;
  }

  /** Returns whether the layout of {@code epoch}, or a newer one, is saved. If not, starts that. */
  public boolean ensureSaved(long epoch) {
    if (requestedEpoch < epoch) {
      runWhenSaved(epoch, () -> {});
    }
    return savedEpoch >= epoch;
  }

  public long getSavedEpoch() {
    return savedEpoch;
  }

  public boolean isSaving() {
    return requestedEpoch > savedEpoch;
  }

  /** {@code epoch} must not be above that of the present image. */
  public void runWhenSaved(long epoch, Runnable action) {
    if (savedEpoch >= epoch) {
      action.run();
      return;
    }
    long imageEpoch = getImageEpoch.getAsLong();
    requestedEpoch = imageEpoch;
    saver.accept(
        () -> {
          savedEpoch = Math.max(savedEpoch, imageEpoch);
          action.run();
        });
  }
}
