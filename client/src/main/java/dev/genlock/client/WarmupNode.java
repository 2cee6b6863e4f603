package dev.genlock.client;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Address;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.RequestBinding;
import dev.genlock.protocol.serving.ClientFrames;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The network of a {@link RolloutWarmup}: one connection, in memory, to a metadata node that admits
 * one manifest of one deployment and has no shards.
 */
final class WarmupNode implements Network, Connection {
  private final EventLoop loop;
  private final String deployment;
  private Manifest manifest;
  private long epoch = 1;
  private @Nullable FrameHandler handler;

  WarmupNode(EventLoop loop, String deployment, Manifest manifest) {
    this.loop = loop;
    this.deployment = deployment;
    this.manifest = manifest;
  }

  /** Revokes the admitted manifest, and makes {@code replacement} active. Thread-safe. */
  void replaceManifest(Manifest replacement) {
    loop.execute(
        () -> {
          RouteKey revoked = new RouteKey(deployment, manifest.id());
          manifest = replacement;
          epoch++;
          sendReply(0, createUpdate(epoch - 1, List.of(describeRoute(revoked))));
        });
  }

  @Override
  public void send(byte[] frame, int offset, int length) {
    ClientRequest request = ClientFrames.decodeRequest(frame, offset, length);
    ClientReply.Body reply = new ClientReply.Done();
    if (request.body() instanceof ClientRequest.Subscribe) {
      reply = createUpdate(0, List.of());
    } else if (request.body() instanceof ClientRequest.Ping) {
      reply = new ClientReply.Pong(epoch, epoch, loop.getWallTimeMicros(), 0);
    } else if (request.body() instanceof ClientRequest.ResolveRoutes resolve) {
      reply = new ClientReply.Routes(resolve.keys().stream().map(this::describeRoute).toList());
    }
    sendReply(request.requestId(), reply);
  }

  private void sendReply(long requestId, ClientReply.Body body) {
    byte[] frame = ClientFrames.encodeReply(new ClientReply(requestId, body));
    loop.execute(
        () -> {
          Objects.requireNonNull(handler).onFrame(frame, 0, frame.length);
          handler.onBatchEnd();
        });
  }

  private RouteState describeRoute(RouteKey key) {
    String activeId = manifest.id();
    if (key.manifestId().equals(activeId)) {
      List<Integer> numbers = manifest.requestViews().stream().map(RequestBinding::number).toList();
      return new RouteState(
          key,
          epoch,
          activeId,
          -1,
          RouteState.View.listTrained(manifest),
          numbers,
          null,
          null,
          null,
          null,
          0);
    }
    RouteState.Refusal refusal = new RouteState.Refusal(ErrorCode.MANIFEST_NOT_ADMITTED, "revoked");
    return new RouteState(key, epoch, activeId, 0, List.of(), refusal)
        .withReplacement(describeRoute(new RouteKey(deployment, activeId)));
  }

  private ClientReply.Update createUpdate(long fromEpoch, List<RouteState> routes) {
    return ClientReply.Update.ofRoutes("warmup", fromEpoch, epoch, routes);
  }

  @Override
  public Connection connect(Address address, EventLoop unused, FrameHandler clientHandler) {
    handler = clientHandler;
    return this;
  }

  @Override
  public Listener listen(
      Address address, List<EventLoop> loops, Function<Connection, FrameHandler> createHandler) {
    throw new UnsupportedOperationException("a client listens on no address");
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void close() {}
}
