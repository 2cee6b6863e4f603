package dev.genlock.client;

import dev.genlock.core.error.GenlockException;

/**
 * Receives the result of one read, exactly once. It runs on the client's loop, so it must not
 * block. Only a closed client calls it on the thread that started the read.
 */
public interface ReadCallback {
  void onSuccess(FeatureBatch batch);

  void onFailure(GenlockException error);
}
