package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.replication.PeerMessage.Ack;
import dev.genlock.store.replication.PeerMessage.Append;
import dev.genlock.store.replication.PeerMessage.Forward;
import dev.genlock.store.replication.PeerMessage.Forward.Content;
import dev.genlock.store.replication.PeerMessage.Forwarded;
import dev.genlock.store.replication.PeerMessage.Relayed;
import dev.genlock.store.round.RelayGroups;
import dev.genlock.store.round.RoundPlan;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a primary's messages to its caches through one relay per group, and their acknowledgements
 * back the same way.
 *
 * <p>A relay copies whole frames that it does not decode. Each still names the process that made
 * it, so the replicas cannot tell a relayed message from a direct one, and a failing relay is only
 * a network that loses or delays messages.
 *
 * <p>A message that is not acknowledged in time goes through another member of the group, and then
 * directly. That is over before the primary reports a stall, so a relay never gets its group
 * blamed.
 */
final class RelayRouter {
  /** Longer than the registry takes to notice a failed node. */
  private static final long SUSPENSION_NANOS = 2_000_000_000L;

  private static final int MAX_RELAYED_ATTEMPTS = 2;

  /** The peak delay of acknowledgements falls by the elapsed time over this. */
  private static final int PEAK_DECAY_DIVISOR = 500;

  private final EventLoop loop;
  private final FrameSender sender;
  private final Supplier<RoundPlan> currentPlan;
  private final Function<PeerMessage, byte[]> encoder;
  private final BiConsumer<Roster.Reader, PeerMessage> receiver;
  private final Counter forwardedMessages;
  private final Counter bypasses;

  /** The messages of this loop pass, with their destinations by group. */
  private final Map<PeerMessage, Map<Integer, List<String>>> unsent = new LinkedHashMap<>();

  /** The oldest message that awaits each member's acknowledgement. */
  private final Map<Member, Multicast> unacknowledged = new HashMap<>();

  private final Map<String, Long> suspensionEndNanosByNodeId = new HashMap<>();

  /** The way by which the newest append of each shard arrived, unless it came directly. */
  private final Map<Integer, ReturnRoute> returnRoutesByShardId = new HashMap<>();

  /** The members whose acknowledgements this relay still expects. It only times the answer. */
  private final Map<String, Set<String>> awaitedIdsByPrimaryId = new HashMap<>();

  private long peakAckDelayNanos;
  private long peakUpdateNanos;

  private record Member(int shardId, String nodeId) {}

  private record ReturnRoute(String primaryId, String relayId) {}

  /** One message and its encoding, which all groups and attempts share. */
  private static final class Multicast {
    final PeerMessage message;
    final byte[] frame;
    final long sentNanos;

    Multicast(PeerMessage message, byte[] frame, long sentNanos) {
      this.sentNanos = sentNanos;
      this.message = message;
      this.frame = frame;
    }
  }

  /** The messages of one loop pass for one group. */
  private record Delivery(int groupIndex, Map<Multicast, List<String>> destinationIds) {}

  /** {@code encoder} returns a frame of this process that holds only the given message. */
  RelayRouter(
      EventLoop loop,
      FrameSender sender,
      Supplier<RoundPlan> currentPlan,
      Function<PeerMessage, byte[]> encoder,
      BiConsumer<Roster.Reader, PeerMessage> receiver,
      MeterRegistry meters) {
    this.loop = loop;
    this.sender = sender;
    this.currentPlan = currentPlan;
    this.encoder = encoder;
    this.receiver = receiver;
    peakUpdateNanos = loop.getNanoTime();
    forwardedMessages = meters.counter("genlock.store.relay.forwarded.messages");
    bypasses = meters.counter("genlock.store.relay.bypasses");
  }

  static boolean needsAck(PeerMessage message) {
    return message instanceof Append append && append.needsAck();
  }

  /** Returns false, and sends nothing, if the shard reaches the node directly. */
  boolean tryMulticast(String nodeId, PeerMessage message) {
    int groupIndex = currentPlan.get().findGroupIndex(message.shardId(), nodeId);
    if (groupIndex == RelayGroups.NO_GROUP) {
      return false;
    }
    if (unsent.isEmpty()) {
      loop.execute(this::sendMulticasts);
    }
    unsent
        .computeIfAbsent(message, _ -> new TreeMap<>())
        .computeIfAbsent(groupIndex, _ -> new ArrayList<>())
        .add(nodeId);
    return true;
  }

  void sendAck(String primaryId, Ack ack) {
    ReturnRoute route = returnRoutesByShardId.get(ack.shardId());
    if (route == null || !route.primaryId.equals(primaryId)) {
      sender.send(primaryId, ack);
    } else {
      sender.send(route.relayId, new Forward(List.of(primaryId), Content.ACK, encoder.apply(ack)));
    }
  }

  /** Handles a message that arrived in a frame of {@code peer}. */
  void receive(Roster.Reader peer, PeerMessage message) {
    switch (message) {
      case Forward forward -> forwardFrame(peer.nodeId(), forward);
      case Forwarded own ->
          receive(peer, PeerFrames.decodeRelayed(own.frame(), 0, own.frame().length));
      case Relayed relayed ->
          relayed.messages().forEach(inner -> deliverMessage(relayed.origin(), peer, inner));
      default -> deliverMessage(peer, peer, message);
    }
  }

  private void forwardFrame(String senderId, Forward forward) {
    RoundPlan plan = currentPlan.get();
    Forwarded forwarded = new Forwarded(forward.frame());
    if (forward.content() == Content.ENTRIES) {
      awaitedIdsByPrimaryId.put(senderId, new HashSet<>(forward.destinationIds()));
    }
    for (String nodeId : forward.destinationIds()) {
      if (forward.content() == Content.ACK) {
        forwardAck(senderId, nodeId, forwarded);
      } else {
        sender.sendLater(
            nodeId,
            forwarded,
            plan.getRelayLingerNanos(),
            plan.computeRelayGapNanos(forward.frame().length));
      }
    }
    forwardedMessages.increment(forward.destinationIds().size());
  }

  /** The last acknowledgement of a group ends the wait of the others. */
  private void forwardAck(String memberId, String primaryId, Forwarded ack) {
    RoundPlan plan = currentPlan.get();
    Set<String> awaitedIds = awaitedIdsByPrimaryId.get(primaryId);
    if (awaitedIds == null) {
      sender.sendLater(primaryId, ack, plan.getRelayLingerNanos(), 0);
    } else if (awaitedIds.remove(memberId) && awaitedIds.isEmpty()) {
      awaitedIdsByPrimaryId.remove(primaryId);
      sender.send(primaryId, ack);
    } else {
      sender.sendLater(primaryId, ack, plan.getAckLingerNanos(), 0);
    }
  }

  private void deliverMessage(Roster.Reader origin, Roster.Reader peer, PeerMessage message) {
    if (message instanceof Ack && !unacknowledged.isEmpty()) {
      Multicast acknowledged =
          unacknowledged.remove(new Member(message.shardId(), origin.nodeId()));
      if (acknowledged != null) {
        recordAckDelay(acknowledged);
      }
    } else if (needsAck(message)) {
      if (peer.equals(origin)) {
        returnRoutesByShardId.remove(message.shardId());
      } else {
        returnRoutesByShardId.put(
            message.shardId(), new ReturnRoute(origin.nodeId(), peer.nodeId()));
      }
    }
    receiver.accept(origin, message);
  }

  private void recordAckDelay(Multicast multicast) {
    long nowNanos = loop.getNanoTime();
    long decayNanos = (nowNanos - peakUpdateNanos) / PEAK_DECAY_DIVISOR;
    peakAckDelayNanos = Math.max(peakAckDelayNanos - decayNanos, nowNanos - multicast.sentNanos);
    peakUpdateNanos = nowNanos;
  }

  private void sendMulticasts() {
    Map<Integer, Delivery> deliveries = new TreeMap<>();
    unsent.forEach(
        (message, destinationIdsByGroup) -> {
          Multicast multicast = new Multicast(message, encoder.apply(message), loop.getNanoTime());
          destinationIdsByGroup.forEach(
              (groupIndex, nodeIds) -> {
                deliveries
                    .computeIfAbsent(
                        groupIndex, _ -> new Delivery(groupIndex, new LinkedHashMap<>()))
                    .destinationIds
                    .put(multicast, nodeIds);
                if (needsAck(message)) {
                  nodeIds.forEach(
                      nodeId ->
                          unacknowledged.putIfAbsent(
                              new Member(message.shardId(), nodeId), multicast));
                }
              });
        });
    unsent.clear();
    deliveries.values().forEach(delivery -> sendDelivery(delivery, List.of()));
  }

  private void sendDelivery(Delivery delivery, List<String> triedRelayIds) {
    RoundPlan plan = currentPlan.get();
    String relayId =
        triedRelayIds.size() < MAX_RELAYED_ATTEMPTS
            ? chooseRelay(plan.listRelayIds(delivery.groupIndex), triedRelayIds)
            : null;
    delivery.destinationIds.forEach(
        (multicast, nodeIds) -> {
          if (relayId == null) {
            for (String nodeId : nodeIds) {
              sender.send(nodeId, multicast.message);
              unacknowledged.remove(new Member(multicast.message.shardId(), nodeId), multicast);
            }
          } else {
            boolean hasEntries =
                multicast.message instanceof Append append && !append.entries().isEmpty();
            sender.sendLater(
                relayId,
                new Forward(
                    nodeIds, hasEntries ? Content.ENTRIES : Content.NOTICE, multicast.frame),
                plan.getPrimaryLingerNanos(),
                hasEntries ? plan.getPrimaryEntryGapNanos() : 0);
          }
        });
    if (relayId != null
        && delivery.destinationIds.keySet().stream().anyMatch(sent -> needsAck(sent.message))) {
      // After a pause of this process, the second timer lets the acknowledgements be read first.
      loop.schedule(
          plan.getBypassTimeoutNanos(peakAckDelayNanos),
          () ->
              loop.schedule(
                  plan.getNoticeGapNanos(), () -> checkDelivery(delivery, relayId, triedRelayIds)));
    }
  }

  private @Nullable String chooseRelay(List<String> relayIds, List<String> triedRelayIds) {
    long nowNanos = loop.getNanoTime();
    suspensionEndNanosByNodeId.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
    List<String> untriedIds = relayIds.stream().filter(id -> !triedRelayIds.contains(id)).toList();
    // If all are suspended, the cause is this node or the whole network.
    return untriedIds.stream()
        .filter(id -> !suspensionEndNanosByNodeId.containsKey(id))
        .findFirst()
        .orElse(untriedIds.isEmpty() ? null : untriedIds.getFirst());
  }

  private void checkDelivery(Delivery delivery, String relayId, List<String> triedRelayIds) {
    Set<Member> lateMembers = new HashSet<>();
    Set<String> awaitedIds = new HashSet<>();
    for (Map.Entry<Multicast, List<String>> sent : delivery.destinationIds.entrySet()) {
      if (needsAck(sent.getKey().message)) {
        for (String nodeId : sent.getValue()) {
          Member member = new Member(sent.getKey().message.shardId(), nodeId);
          awaitedIds.add(nodeId);
          if (unacknowledged.get(member) == sent.getKey()) {
            lateMembers.add(member);
            recordAckDelay(sent.getKey());
          }
        }
      }
    }
    if (lateMembers.isEmpty()) {
      return;
    }
    bypasses.increment();
    long lateCount = lateMembers.stream().map(Member::nodeId).distinct().count();
    // A relay that stalls after forwarding would swallow the notices, which nobody acknowledges.
    boolean isRelayLate = lateMembers.stream().anyMatch(member -> member.nodeId.equals(relayId));
    if (isRelayLate || (lateCount > 1 && 2 * lateCount > awaitedIds.size())) {
      suspensionEndNanosByNodeId.put(relayId, loop.getNanoTime() + SUSPENSION_NANOS);
    }
    Delivery repetition = new Delivery(delivery.groupIndex, new LinkedHashMap<>());
    delivery.destinationIds.forEach(
        (multicast, nodeIds) -> {
          int shardId = multicast.message.shardId();
          List<String> lateIds =
              nodeIds.stream().filter(id -> lateMembers.contains(new Member(shardId, id))).toList();
          if (!lateIds.isEmpty()) {
            repetition.destinationIds.put(multicast, lateIds);
          }
        });
    sendDelivery(repetition, Stream.concat(triedRelayIds.stream(), Stream.of(relayId)).toList());
  }
}
