package dev.genlock.store.lease;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The node's {@link RegistrySession} as one loop sees it. Only that loop calls it. */
public interface NodeSession {
  ClusterImage getImage();

  /** Returns the lease on {@link #getImage}. */
  Lease getLease();

  boolean hasLease();

  long getClusterTimeMicros();

  /** Returns this process. Its incarnation is 0 until it is registered. */
  Roster.Reader getSelf();

  String getClusterId();

  SavedLayout getSavedLayout();

  ReferenceClocks getReferenceClocks();

  void send(NodeMessage message);

  /** Sends the next lease request early. */
  void renewSoon();

  /**
   * Passes true to {@code callback} once the image includes every change that was acknowledged
   * before this call, or false after a timeout, which the lease can outlast.
   */
  default void runAfterRenewal(Consumer<Boolean> callback) {
    runAfterRenewal(Long.MAX_VALUE, callback);
  }

  /**
   * Also passes true as soon as the image reaches {@code sufficientEpoch}, which a grant in flight
   * may do.
   */
  void runAfterRenewal(long sufficientEpoch, Consumer<Boolean> callback);

  /** Relays a request. {@code callback} receives the reply, or null if the outcome is unknown. */
  void callAdmin(byte[] request, Consumer<byte @Nullable []> callback);
}
