package dev.genlock.store.server;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ClusterLayout;
import dev.genlock.protocol.control.RegistryPosition;
import dev.genlock.store.disk.DiskStorage;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps the {@link ClusterLayout} and the {@link RegistryPosition} on the node's disk current, on a
 * thread of its own.
 */
final class LayoutSaver implements AutoCloseable {
  /** Well below the fence time, after which a replaced table is deleted. */
  private static final long INTERVAL_MILLIS = 1000;

  private final Supplier<ClusterImage> getImage;
  private final Supplier<RegistryPosition> getPosition;
  private final DiskStorage disk;
  private final Consumer<Throwable> onFailure;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("genlock-layout").daemon().factory());
  private ClusterImage savedImage = ClusterImage.EMPTY;
  private RegistryPosition savedPosition = RegistryPosition.NONE;

  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failure.
  LayoutSaver(
      Supplier<ClusterImage> getImage,
      Supplier<RegistryPosition> getPosition,
      DiskStorage disk,
      Consumer<Throwable> onFailure) {
    this.getImage = getImage;
    this.getPosition = getPosition;
    this.disk = disk;
    this.onFailure = onFailure;
    thread.scheduleWithFixedDelay(this::saveIfChanged, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Runs {@code onSaved} once the layout of the present image, or a newer one, is on disk. */
  void saveNow(Runnable onSaved) {
    thread.execute(
        () -> {
          if (saveIfChanged()) {
            onSaved.run();
          }
        });
  }

  /** The position is small, so it need not wait for the next interval. */
  void savePositionSoon() {
    thread.execute(
        () -> {
          try {
            savePosition();
          } catch (RuntimeException e) {
            onFailure.accept(e);
          }
        });
  }

  /** Saves the last change. */
  @Override
  public void close() {
    thread.execute(this::saveIfChanged);
    thread.close();
  }

  /** Returns false if the disk failed. */
  private boolean saveIfChanged() {
    ClusterImage image = getImage.get();
    try {
      savePosition();
      if (image.epoch() > savedImage.epoch() && ClusterLayout.hasChanged(savedImage, image)) {
        disk.saveLayout(ClusterLayout.fromImage(image));
      }
      savedImage = image;
      return true;
    } catch (RuntimeException e) {
      onFailure.accept(e);
      return false;
    }
  }

  private void savePosition() {
    RegistryPosition position = getPosition.get();
    if (!position.equals(savedPosition)) {
      disk.saveRegistryPosition(position);
      savedPosition = position;
    }
  }
}
