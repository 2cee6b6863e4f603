"""Relay groups, the frame budget and the detection of a slow node."""

from mutations import Mutation

# The relay repeats a member's last acknowledgement with the index of the entry that it forwards.
EARLY_ACKNOWLEDGEMENT = """
PeerFrames.Frame frame = PeerFrames.decode(forward.frame(), 0, forward.frame().length);
PeerMessage message = frame.messages().getFirst();
if (forward.content() == Content.ACK) {
  lastAcks.put(new Member(message.shardId(), frame.sender().nodeId()), frame);
}
for (String nodeId : forward.destinationIds()) {
  PeerFrames.Frame last = lastAcks.get(new Member(message.shardId(), nodeId));
  if (last != null && message instanceof Append append
      && last.messages().getFirst() instanceof Ack ack && ack.term() == append.term()) {
    PeerFrames frames = new PeerFrames();
    frames.beginFrame(last.clusterId(), last.sender());
    frames.add(new Ack(ack.shardId(), ack.term(), ack.replicaId(), ack.rosterVersion(),
        ack.kind(), true, append.previousIndex() + append.entries().size()));
    sender.send(frame.sender().nodeId(), new Forwarded(frames.copyFrame()));
  }
}
"""
FORWARDED_COUNT = "forwardedMessages.increment(forward.destinationIds().size());"

MUTATIONS = [
    Mutation(
        "relay-early-ack",
        [
            ("RelayRouter", FORWARDED_COUNT, EARLY_ACKNOWLEDGEMENT),
            (
                "RelayRouter",
                "private record ReturnRoute(",
                "private final Map<Member, PeerFrames.Frame> lastAcks = new HashMap<>();"
                " private record ReturnRoute(",
            ),
        ],
    ),
    Mutation(
        "relay-ack-incarnation",
        [
            (
                "RelayRouter",
                "deliverMessage(relayed.origin(), peer, inner)",
                "deliverMessage("
                "new Roster.Reader(relayed.origin().nodeId(), peer.incarnation()), peer, inner)",
            )
        ],
        "store",
        "RelayRouterTest",
    ),
    Mutation(
        "relay-bypass",
        [("RelayRouter", "if (lateMembers.isEmpty())", "if (lateMembers.size() >= 0)")],
        "store",
        "RelayRouterTest",
    ),
    Mutation(
        "relay-suspension",
        [("RelayRouter", "loop.getNanoTime() + SUSPENSION_NANOS", "loop.getNanoTime()")],
        "store",
        "RelayRouterTest",
    ),
    Mutation(
        "frame-budget",
        [("FrameSender", "+ (long) (frameCount * nanosPerFrame / speedup)", "")],
        "store",
        "FrameSenderTest",
    ),
    Mutation(
        "slow-peer-ignored",
        [("SlownessDetector", "ids.contains(ignoredId) ? 1 : 0", "0")],
        "store",
        "SlownessDetectorTest",
    ),
]
