package dev.genlock.client;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a private client through a revocation against a {@link WarmupNode}, once per process. The
 * first real one would otherwise load classes and link call sites on the loop, in all processes of
 * a machine at once. See journal/mass-rollout.md.
 */
final class RolloutWarmup {
  private static final Logger LOG = LoggerFactory.getLogger(RolloutWarmup.class);
  private static final String DEPLOYMENT = "warmup";
  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private RolloutWarmup() {}

  /** Runs the warm-up on a thread of its own, unless an earlier call has started it. */
  static void startOnce(Manifest manifest) {
    if (!STARTED.getAndSet(true)) {
      Thread thread = new Thread(() -> runRevocation(manifest), "genlock-warmup");
      thread.setDaemon(true);
      thread.setUncaughtExceptionHandler((unused, e) -> LOG.warn("the warm-up failed", e));
      thread.start();
    }
  }

  /**
   * Replaces one copy of {@code manifest} by another, and returns the error of the old one's read.
   */
  static GenlockException runRevocation(Manifest manifest) {
    Manifest first = copyManifest(manifest, "warmup-1");
    Manifest second = copyManifest(manifest, "warmup-2");
    try (NettyNetwork network = new NettyNetwork()) {
      EventLoop loop = network.createLoop("genlock-warmup-loop");
      WarmupNode node = new WarmupNode(loop, DEPLOYMENT, first);
      try (GenlockClient client =
          GenlockClient.create(
              List.of(new Address("warmup.invalid", 1)), ClientOptions.DEFAULT, node, loop)) {
        FeatureReader reader = client.openReader(DEPLOYMENT, first);
        revokeManifest(node, reader, second);
        client.openReader(DEPLOYMENT, second).close();
        try {
          reader.getVectors(reader.createKeyBatch(0));
        } catch (GenlockException e) {
          return e;
        }
        throw new IllegalStateException("the read of a revoked manifest succeeded");
      }
    }
  }

  /** Returns once {@code reader} knows that {@code replacement} has replaced its manifest. */
  private static void revokeManifest(WarmupNode node, FeatureReader reader, Manifest replacement) {
    CompletableFuture<Void> notice = new CompletableFuture<>();
    reader.addActiveManifestListener(
        id -> {
          if (id.equals(replacement.id())) {
            notice.complete(null);
          }
        });
    node.replaceManifest(replacement);
    notice.join();
  }

  private static Manifest copyManifest(Manifest manifest, String id) {
    return new Manifest(id, manifest.features(), manifest.views(), manifest.requestViews());
  }
}
