package dev.genlock.registry.ratis;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts each request that changes a follower's log only after the previous one has completed.
 * Ratis checks a request against the log and writes it later, on another thread, so its check is
 * valid only if no other request is between these steps. Thread-safe.
 */
final class AppendQueue {
  /** A leader repeats its requests for as long as the disk hangs, and repeats refused ones too. */
  private static final int MAX_REQUEST_COUNT = 64;

  private record Request<T>(
      CheckedSupplier<CompletableFuture<T>, IOException> start, CompletableFuture<T> reply) {}

  /** The first one is running. */
  private final Deque<Request<?>> requests = new ArrayDeque<>();

  synchronized boolean isEmpty() {
    return requests.isEmpty();
  }

  <T> CompletableFuture<T> submitRequest(
      CheckedSupplier<CompletableFuture<T>, IOException> startRequest) {
    Request<T> request = new Request<>(startRequest, new CompletableFuture<>());
    synchronized (this) {
      if (requests.size() >= MAX_REQUEST_COUNT) {
        return CompletableFuture.failedFuture(
            new IOException(MAX_REQUEST_COUNT + " appends are waiting for the disk"));
      }
      requests.add(request);
      if (requests.size() > 1) {
        return request.reply();
      }
    }
    runRequests(request);
    return request.reply();
  }

  /** Loops instead of recursing, because any number of requests may complete at once. */
  private void runRequests(@Nullable Request<?> first) {
    Request<?> request = first;
    while (request != null) {
      CompletableFuture<@Nullable Request<?>> next = startRequest(request);
      if (!next.isDone()) {
        var _ = next.thenAccept(this::runRequests);
        return;
      }
      request = next.join();
    }
  }

  /** Completes with the request that waits behind {@code request}, once that has its reply. */
  private <T> CompletableFuture<@Nullable Request<?>> startRequest(Request<T> request) {
    CompletableFuture<T> result;
    try {
      result = request.start().get();
    } catch (IOException | RuntimeException | Error e) {
      result = CompletableFuture.failedFuture(e);
    }
    return result.<@Nullable Request<?>>handle(
        (value, failure) -> {
          Request<?> next = removeRunningRequest();
          if (failure == null) {
            request.reply().complete(value);
          } else {
            request.reply().completeExceptionally(failure);
          }
          return next;
        });
  }

  private synchronized @Nullable Request<?> removeRunningRequest() {
    requests.removeFirst();
    return requests.peekFirst();
  }
}
