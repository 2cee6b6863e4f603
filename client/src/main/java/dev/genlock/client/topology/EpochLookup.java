package dev.genlock.client.topology;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/**
 * Learns the registry's epoch from the metadata node. Concurrent callers share one request. Loop
 * only.
 */
final class EpochLookup {

  private final ClientContext context;
  private final MetadataSubscription subscription;

  /** By the time of their request, the oldest first. */
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  private boolean busy;

  private record Waiter(LongConsumer callback, long deadlineNanos) {}

  EpochLookup(ClientContext context, MetadataSubscription subscription) {
    this.context = context;
    this.subscription = subscription;
  }

  /** Drops {@code callback} if no node has answered within the read timeout. */
  void request(LongConsumer callback) {
    waiters.add(
        new Waiter(callback, context.loop.getNanoTime() + context.options.readTimeout().toNanos()));
    if (!busy) {
      sendRequest();
    }
  }

  private void sendRequest() {
    long nowNanos = context.loop.getNanoTime();
    waiters.removeIf(waiter -> nowNanos - waiter.deadlineNanos() >= 0);
    busy = !waiters.isEmpty() && !context.isClosed();
    if (!busy) {
      return;
    }
    NodeLink link = subscription.findLink();
    if (link == null) {
      context.loop.schedule(RouteResolver.PAUSE_NANOS, this::sendRequest);
      return;
    }
    int waiterCount = waiters.size();
    subscription.sendWatchedRequest(
        link,
        new ClientRequest.RenewLease(),
        RouteResolver.REQUEST_TIMEOUT_NANOS,
        reply -> {
          if (reply instanceof ClientReply.Pong pong) {
            for (int index = 0; index < waiterCount; index++) {
              waiters.remove().callback().accept(pong.epoch());
            }
          }
          context.loop.schedule(RouteResolver.PAUSE_NANOS, this::sendRequest);
        });
  }
}
