package dev.genlock.store.lease;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.transport.EventLoop;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a session that follows it with a delay. Its image and lease change together, in {@link
 * #update}, and each callback runs after the updates that preceded it in the session.
 */
public final class SessionMirror implements NodeSession {
  private final NodeSession session;
  private final EventLoop loop;
  private final Executor toSession;
  private final Executor toMirror;
  private final SavedLayout savedLayout;
  private final ReferenceClocks referenceClocks;
  private State state;

  /** What a session knew at one moment. */
  public record State(ClusterImage image, Lease lease, Roster.Reader self, String clusterId) {
    public static State copyFrom(NodeSession session) {
      return new State(
          session.getImage(), session.getLease(), session.getSelf(), session.getClusterId());
    }
  }

  /**
   * Must be called on the session's loop.
   *
   * @param toMirror runs tasks on {@code loop}, in one order with the calls of {@link #update}
   */
  public SessionMirror(NodeSession session, EventLoop loop, Executor toSession, Executor toMirror) {
    this.session = session;
    this.loop = loop;
    this.toSession = toSession;
    this.toMirror = toMirror;
    state = State.copyFrom(session);
    referenceClocks = session.getReferenceClocks().createMirror(loop, toSession, toMirror);
    savedLayout = new SavedLayout(() -> state.image.epoch());
    savedLayout.setSaver(
        onSaved -> {
          long epoch = state.image.epoch();
          toSession.execute(
              () -> session.getSavedLayout().runWhenSaved(epoch, () -> toMirror.execute(onSaved)));
        });
  }

  public void update(State newState) {
    state = newState;
  }

  @Override
  public ClusterImage getImage() {
    return state.image;
  }

  @Override
  public Lease getLease() {
    return state.lease;
  }

  @Override
  public boolean hasLease() {
    return state.lease.isValid(loop.getLeaseNanoTime());
  }

  @Override
  public long getClusterTimeMicros() {
    return state.lease.getClusterTimeMicros(loop.getNanoTime());
  }

  @Override
  public Roster.Reader getSelf() {
    return state.self;
  }

  @Override
  public String getClusterId() {
    return state.clusterId;
  }

  @Override
  public SavedLayout getSavedLayout() {
    return savedLayout;
  }

  @Override
  public ReferenceClocks getReferenceClocks() {
    return referenceClocks;
  }

  @Override
  public void send(NodeMessage message) {
    toSession.execute(() -> session.send(message));
  }

  @Override
  public void renewSoon() {
    toSession.execute(session::renewSoon);
  }

  @Override
  public void runAfterRenewal(long sufficientEpoch, Consumer<Boolean> callback) {
    Consumer<Boolean> onRenewal = renewed -> toMirror.execute(() -> callback.accept(renewed));
    toSession.execute(
        () -> {
          if (session.getImage().epoch() >= sufficientEpoch) {
            onRenewal.accept(true);
          } else {
            session.runAfterRenewal(sufficientEpoch, onRenewal);
          }
        });
  }

  @Override
  public void callAdmin(byte[] request, Consumer<byte @Nullable []> callback) {
    toSession.execute(
        () -> session.callAdmin(request, reply -> toMirror.execute(() -> callback.accept(reply))));
  }
}
