package dev.genlock.cli.row;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.ingest.load.ClusterLoadTarget;
import dev.genlock.ingest.load.FileLoader;
import dev.genlock.ingest.load.LoadProgress;
import dev.genlock.ingest.load.LoadRequest;
import dev.genlock.ingest.load.LoadResult;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs independent loads on several threads. Each thread has a client of its own, because a client
 * splits all its rows on one loop.
 */
final class ConcurrentLoads {
  record Load(GenerationName source, @Nullable String revision, LoadRequest request) {
    LoadResult loadFiles(GenlockClient client, LoadProgress progress) {
      return FileLoader.loadFiles(
          new ClusterLoadTarget(client, source, revision), request, progress);
    }
  }

  record Failure(ErrorCode code, String message) {}

  /** Has either a result or an error. */
  record Outcome(String source, @Nullable LoadResult result, @Nullable Failure error) {}

  private ConcurrentLoads() {}

  /** Returns the outcomes in the order of {@code loads}. A failed load does not stop the others. */
  static List<Outcome> runLoads(
      List<Load> loads,
      int maxThreadCount,
      Supplier<GenlockClient> connectClient,
      SourcesProgressBar bar) {
    int threadCount = Math.min(maxThreadCount, loads.size());
    Queue<GenlockClient> idleClients = new ConcurrentLinkedQueue<>();
    try (ExecutorService workers = Executors.newFixedThreadPool(threadCount)) {
      while (idleClients.size() < threadCount) {
        idleClients.add(connectClient.get());
      }
      List<CompletableFuture<Outcome>> outcomes =
          loads.stream()
              .map(
                  load ->
                      CompletableFuture.supplyAsync(() -> runLoad(load, idleClients, bar), workers))
              .toList();
      return outcomes.stream().map(CompletableFuture::join).toList();
    } finally {
      idleClients.forEach(GenlockClient::close);
    }
  }

  private static Outcome runLoad(
      Load load, Queue<GenlockClient> idleClients, SourcesProgressBar bar) {
    GenlockClient client = idleClients.remove();
    try {
      return new Outcome(load.source().toString(), load.loadFiles(client, bar.observeLoad()), null);
    } catch (RuntimeException e) {
      Failure failure =
          e instanceof GenlockException known
              ? new Failure(known.getCode(), known.getMessage())
              : new Failure(ErrorCode.INTERNAL, e.toString());
      return new Outcome(load.source().toString(), null, failure);
    } finally {
      idleClients.add(client);
      bar.finishSource();
    }
  }
}
