package dev.genlock.store.table;

import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The epochs in which the readers of a node entered its tables. The memories of all shard loops
 * share them, so that a read enters once. Thread-safe.
 */
final class ReaderEpochs {
  private static final long NOT_READING = Long.MAX_VALUE;

  private final List<EpochReader> readers = new CopyOnWriteArrayList<>();
  private final AtomicLong epoch = new AtomicLong();

  TableFactory.Reader registerReader() {
    EpochReader reader = new EpochReader();
    readers.add(reader);
    return reader;
  }

  long endEpoch() {
    return epoch.getAndIncrement();
  }

  long getOldestReaderEpoch() {
    VarHandle.fullFence();
    long oldestEpoch = NOT_READING;
    for (EpochReader reader : readers) {
      oldestEpoch = Math.min(oldestEpoch, reader.state.get(EpochReader.EPOCH_INDEX));
    }
    return oldestEpoch;
  }

  private final class EpochReader implements TableFactory.Reader {
    // The unused elements keep the epoch on a cache line of its own.
    private static final int EPOCH_INDEX = 8;

    private final AtomicLongArray state = new AtomicLongArray(2 * EPOCH_INDEX);

    EpochReader() {
      state.set(EPOCH_INDEX, NOT_READING);
    }

    @Override
    public void enter() {
      state.setRelease(EPOCH_INDEX, epoch.get());
      VarHandle.fullFence();
    }

    @Override
    public void exit() {
      state.setRelease(EPOCH_INDEX, NOT_READING);
    }
  }
}
