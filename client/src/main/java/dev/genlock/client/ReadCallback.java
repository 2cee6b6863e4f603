package dev.genlock.client;

import dev.genlock.core.error.GenlockException;

/**
 * Receives the result of one read, exactly once. It runs on the client's loop, so it must not
 * block. Only a closed client calls it on the thread that started the read.
 */
public interface ReadCallback {
  void onSuccess(FeatureBatch batch);

  void onFailure(GenlockException error);

  /** Precedes {@link #onSuccess}. {@code timing} is valid only until that returns. */
  default void onTiming(ReadTiming timing) {}

  /**
   * Reports that the read keeps {@code byteCount} more bytes of replies than at any earlier time. A
   * {@link GenlockException} from it fails the read, by which a relay can bound the memory of all
   * its reads.
   */
  default void onRowsReceived(long byteCount) {}
}
