package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A primary's streams, one for each process that must or should hold its log. */
final class PeerStreamSet {
  private final ShardLog log;
  private final TreeMap<String, PeerStream> streams = new TreeMap<>();

  PeerStreamSet(ShardLog log) {
    this.log = log;
  }

  Collection<PeerStream> getAll() {
    return streams.values();
  }

  @Nullable PeerStream find(String nodeId) {
    return streams.get(nodeId);
  }

  /** Returns the stream to {@code process}, but none to another incarnation of its node. */
  @Nullable PeerStream find(Roster.Reader process) {
    PeerStream stream = streams.get(process.nodeId());
    return stream != null && stream.getPeer().equals(process) ? stream : null;
  }

  PeerStream get(String nodeId) {
    return Objects.requireNonNull(streams.get(nodeId));
  }

  /** Returns whether {@code nodeId} is not known to hold the last entry. */
  boolean isBehind(String nodeId) {
    PeerStream stream = streams.get(nodeId);
    return stream == null || stream.getMatchIndex() < log.getLastIndex();
  }

  /** Closes the streams to all processes other than {@code peersByNodeId}. */
  void retainPeers(Map<String, Roster.Reader> peersByNodeId) {
    for (PeerStream stream : List.copyOf(streams.values())) {
      Roster.Reader peer = stream.getPeer();
      if (!peer.equals(peersByNodeId.get(peer.nodeId()))) {
        streams.remove(peer.nodeId());
        stream.close();
      }
    }
  }

  /** Starts a stream to each of {@code peers} that has none. */
  void addPeers(Collection<Roster.Reader> peers, Function<Roster.Reader, PeerStream> factory) {
    for (Roster.Reader peer : peers) {
      if (!streams.containsKey(peer.nodeId())) {
        PeerStream stream = factory.apply(peer);
        streams.put(peer.nodeId(), stream);
        stream.start();
      }
    }
  }

  void sendNewEntries() {
    streams.values().forEach(PeerStream::sendNewEntries);
  }

  void sendSchedule(PeerMessage.Schedule schedule) {
    streams.values().forEach(stream -> stream.sendSchedule(schedule));
  }

  void announceCommit() {
    streams.values().forEach(PeerStream::announceCommit);
  }

  void tick() {
    streams.values().forEach(PeerStream::tick);
  }

  void close() {
    streams.values().forEach(PeerStream::close);
  }
}
