package dev.genlock.store.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceSet;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.store.disk.DiskPressure;
import dev.genlock.store.replication.PeerMessage.Ack;
import dev.genlock.store.replication.PeerMessage.Append;
import dev.genlock.store.replication.PeerMessage.ArchivePage;
import dev.genlock.store.replication.PeerMessage.ArchiveRequest;
import dev.genlock.store.replication.PeerMessage.CommitQuery;
import dev.genlock.store.replication.PeerMessage.CommitReply;
import dev.genlock.store.replication.PeerMessage.CommitWitness;
import dev.genlock.store.replication.PeerMessage.Confirmation;
import dev.genlock.store.replication.PeerMessage.Decision;
import dev.genlock.store.replication.PeerMessage.Forward;
import dev.genlock.store.replication.PeerMessage.Forwarded;
import dev.genlock.store.replication.PeerMessage.Fragment;
import dev.genlock.store.replication.PeerMessage.Import;
import dev.genlock.store.replication.PeerMessage.ImportAck;
import dev.genlock.store.replication.PeerMessage.LogQuery;
import dev.genlock.store.replication.PeerMessage.LogReply;
import dev.genlock.store.replication.PeerMessage.Ping;
import dev.genlock.store.replication.PeerMessage.Pong;
import dev.genlock.store.replication.PeerMessage.ProxyReply;
import dev.genlock.store.replication.PeerMessage.ProxyRequest;
import dev.genlock.store.replication.PeerMessage.ReferenceTime;
import dev.genlock.store.replication.PeerMessage.Relayed;
import dev.genlock.store.replication.PeerMessage.Schedule;
import dev.genlock.store.replication.PeerMessage.SnapshotAck;
import dev.genlock.store.replication.PeerMessage.SnapshotChunk;
import dev.genlock.store.replication.PeerMessage.SnapshotEnd;
import dev.genlock.store.replication.PeerMessage.SnapshotNeeded;
import dev.genlock.store.replication.PeerMessage.SnapshotRequest;
import dev.genlock.store.replication.PeerMessage.WitnessList;
import dev.genlock.store.replication.PeerMessage.WitnessQuery;
import dev.genlock.store.replication.PeerMessage.WitnessReply;
import dev.genlock.store.state.LogEntry;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Encodes replication frames: the frame type, the sender's cluster id, node id and incarnation,
 * three timestamps, and then any number of messages, each as a kind, shard id, term and its other
 * fields.
 */
public final class PeerFrames {
  private static final byte APPEND = 1;
  private static final byte ACK = 2;
  private static final byte COMMIT_QUERY = 3;
  private static final byte COMMIT_REPLY = 4;
  private static final byte SNAPSHOT_CHUNK = 5;
  private static final byte SNAPSHOT_ACK = 6;
  private static final byte LOG_QUERY = 7;
  private static final byte LOG_REPLY = 8;
  private static final byte IMPORT = 9;
  private static final byte IMPORT_ACK = 10;
  private static final byte WITNESS_LIST = 11;
  private static final byte DECISION = 12;
  private static final byte CONFIRMATION = 13;
  private static final byte WITNESS_QUERY = 14;
  private static final byte WITNESS_REPLY = 15;
  private static final byte PING = 16;
  private static final byte PONG = 17;
  private static final byte FORWARD = 32;
  private static final byte FORWARDED = 33;
  private static final byte SCHEDULE = 24;

  private static final byte SNAPSHOT_NEEDED = 40;
  private static final byte SNAPSHOT_REQUEST = 41;
  private static final byte SNAPSHOT_END = 42;
  private static final byte ARCHIVE_REQUEST = 43;
  private static final byte ARCHIVE_PAGE = 44;
  private static final byte PROXY_REQUEST = 48;
  private static final byte PROXY_REPLY = 49;
  private static final byte FRAGMENT = 50;
  private static final byte POLL = 64;
  private static final byte PUBLICATION = 65;
  private static final byte ENTRY_REQUEST = 66;
  private static final byte ENTRY_REPLY = 67;
  private static final byte SOURCE_REQUEST = 68;
  private static final byte SOURCE_PAGE = 69;
  private static final List<PeerMessage.Poll.Kind> POLL_KINDS =
      List.of(PeerMessage.Poll.Kind.values());
  private static final List<DiskPressure> DISK_PRESSURES = List.of(DiskPressure.values());
  private static final List<Forward.Content> FORWARD_CONTENTS =
      List.of(Forward.Content.ENTRIES, Forward.Content.NOTICE, Forward.Content.ACK);

  private static final int MAX_FIXED_BYTES = 128;
  private static final long MAX_RETAINED_BYTES =
      Math.max(1 << 20, Runtime.getRuntime().maxMemory() / 128);

  private ByteBuffer output = allocate(1024);

  /** A decoded frame. */
  record Frame(
      String clusterId,
      Roster.Reader sender,
      RoundTripMeter.Timestamps timestamps,
      List<PeerMessage> messages) {}

  void beginFrame(String clusterId, Roster.Reader sender) {
    beginFrame(clusterId, sender, RoundTripMeter.Timestamps.NONE);
  }

  void beginFrame(String clusterId, Roster.Reader sender, RoundTripMeter.Timestamps timestamps) {
    output.clear().put(FrameType.REPLICATION);
    putBytes(clusterId.getBytes(UTF_8));
    putBytes(sender.nodeId().getBytes(UTF_8));
    output
        .putLong(sender.incarnation())
        .putLong(timestamps.sentNanos())
        .putLong(timestamps.echoSentNanos())
        .putLong(timestamps.echoReceivedNanos());
  }

  int getFrameLength() {
    return output.position();
  }

  byte[] copyFrame() {
    return Arrays.copyOf(output.array(), output.position());
  }

  void sendFrame(Connection connection) {
    connection.send(output.array(), output.arrayOffset(), output.position());
    if (output.capacity() > MAX_RETAINED_BYTES) {
      output = allocate(1024);
    }
  }

  void add(PeerMessage message) {
    reserve(0);
    switch (message) {
      case Append append -> {
        putHeader(APPEND, message).putLong(append.previousIndex()).putLong(append.previousTerm());
        output.putLong(append.commitIndex()).put(toByte(append.needsAck()));
        putEntries(append.entries());
      }
      case PeerMessage.Poll poll -> {
        putHeader(POLL, message);
        putPoll(poll);
      }
      case PeerMessage.Publication publication -> putPublication(publication);
      case PeerMessage.EntryRequest request -> {
        putHeader(ENTRY_REQUEST, message).putLong(request.forcedRecoveryEpoch());
        output
            .putLong(request.requestId())
            .putLong(request.heldIndex())
            .putLong(request.lastIndex());
        putBytes(request.sources().encode());
      }
      case PeerMessage.SourceRequest request -> {
        putHeader(SOURCE_REQUEST, message).putLong(request.forcedRecoveryEpoch());
        output.putLong(request.requestId());
        putBytes(request.sources().encode());
        putBytes(request.heldSources().encode());
        putCursor(request.cursor());
        output.putInt(request.maxBytes());
      }
      case PeerMessage.SourcePage page -> {
        putHeader(SOURCE_PAGE, message).putLong(page.requestId()).putLong(page.index());
        putCursor(page.nextCursor());
        putBytes(page.rows());
      }
      case PeerMessage.EntryReply reply -> {
        putHeader(ENTRY_REPLY, message).putLong(reply.requestId());
        putEntries(reply.entries());
      }
      case Ack ack -> {
        putHeader(ACK, message).putLong(ack.replicaId()).putLong(ack.rosterVersion());
        output
            .put((byte) (ack.kind() == ReplicaKind.VOTER ? 1 + ack.diskPressure().ordinal() : 0))
            .put(toByte(ack.accepted()))
            .putLong(ack.index());
      }
      case WitnessList list -> {
        putHeader(WITNESS_LIST, message).putLong(list.index()).putInt(list.members().size());
        for (CommitWitness witness : list.members()) {
          putBytes(witness.nodeId().getBytes(UTF_8));
          output.putLong(witness.replicaId());
        }
      }
      case Schedule schedule -> {
        putHeader(SCHEDULE, message).putLong(schedule.index());
        putTime(schedule.visibleAt()).put(toByte(schedule.isDecided()));
      }
      case Decision decision -> {
        putHeader(DECISION, message).putLong(decision.index()).putLong(decision.replicaId());
        output.put(toByte(decision.visibleAt() != null));
        if (decision.visibleAt() != null) {
          putTime(decision.visibleAt());
        }
      }
      case Confirmation confirmation ->
          putHeader(CONFIRMATION, message).putLong(confirmation.index());
      case WitnessQuery query -> {
        putHeader(WITNESS_QUERY, message).putLong(query.queryId()).putLong(query.lastIndex());
        output.putLong(query.promiseNanos()).putLong(query.sentNanos());
      }
      case WitnessReply reply -> {
        putHeader(WITNESS_REPLY, message).putLong(reply.queryId()).putLong(reply.replicaId());
        output.putLong(reply.commitIndex()).putLong(reply.commitTerm());
        Schedule decision = reply.decision();
        output.put(toByte(decision != null));
        if (decision != null) {
          output.putLong(decision.term()).putLong(decision.index());
          putTime(decision.visibleAt());
        }
        output.putLong(reply.promiseNanos()).putLong(reply.sentNanos());
      }
      case CommitQuery query -> putHeader(COMMIT_QUERY, message).putLong(query.queryId());
      case CommitReply reply ->
          putHeader(COMMIT_REPLY, message).putLong(reply.queryId()).putLong(reply.commitIndex());
      case SnapshotChunk chunk -> {
        putHeader(SNAPSHOT_CHUNK, message).putLong(chunk.snapshotId()).putInt(chunk.sequence());
        output.put(toByte(chunk.hasArchives())).put(toByte(chunk.last()));
        putBytes(chunk.data());
      }
      case SnapshotAck ack ->
          putHeader(SNAPSHOT_ACK, message).putLong(ack.snapshotId()).putInt(ack.sequence());
      case SnapshotNeeded notice -> putHeader(SNAPSHOT_NEEDED, message).putLong(notice.index());
      case SnapshotRequest request -> {
        putHeader(SNAPSHOT_REQUEST, message).putLong(request.snapshotId());
        output.putInt(request.sequence());
        putBytes(request.sources().encode());
      }
      case SnapshotEnd end -> putHeader(SNAPSHOT_END, message).putLong(end.snapshotId());
      case ArchiveRequest request -> {
        putHeader(ARCHIVE_REQUEST, message)
            .putLong(request.requestId())
            .putInt(request.versionId());
        output.putLong(request.minIndex()).putLong(request.archiveId()).putLong(request.cursor());
      }
      case ArchivePage page -> {
        putHeader(ARCHIVE_PAGE, message)
            .putLong(page.requestId())
            .putLong(page.archiveId())
            .putLong(page.nextCursor());
        putBytes(page.rows());
      }
      case Import rows -> {
        putHeader(IMPORT, message)
            .putInt(rows.oldShardId())
            .putLong(rows.importId())
            .putLong(rows.epoch());
        putBytes(rows.rows());
      }
      case ImportAck ack -> putHeader(IMPORT_ACK, message).putLong(ack.importId());
      case ProxyRequest request -> {
        putHeader(PROXY_REQUEST, message);
        putBytes(request.frame());
      }
      case ProxyReply reply -> {
        putHeader(PROXY_REPLY, message).putLong(reply.incarnation());
        putBytes(reply.frame());
      }
      case Fragment fragment -> {
        putHeader(FRAGMENT, message).putLong(fragment.frameId());
        output.putInt(fragment.frameLength()).putInt(fragment.offset());
        putBytes(fragment.data());
      }
      case Ping _ -> putHeader(PING, message);
      case Pong _ -> putHeader(PONG, message);
      case Forward forward -> {
        putHeader(FORWARD, message).putInt(forward.destinationIds().size());
        forward.destinationIds().forEach(nodeId -> putBytes(nodeId.getBytes(UTF_8)));
        output.put((byte) FORWARD_CONTENTS.indexOf(forward.content()));
        putBytes(forward.frame());
      }
      case Forwarded forwarded -> {
        putHeader(FORWARDED, message);
        putBytes(forwarded.frame());
      }
      case Relayed _ -> throw new IllegalArgumentException("a Relayed message is never sent");
      case LogQuery _ -> putHeader(LOG_QUERY, message);
      case LogReply reply -> {
        putHeader(LOG_REPLY, message).putLong(reply.lastTerm()).putLong(reply.lastIndex());
        putBytes(reply.diskId().getBytes(UTF_8));
      }
    }
  }

  /** Describes the messages of a frame, for traces. */
  public static String formatFrame(byte[] frame) {
    return decode(frame, 0, frame.length).messages().toString();
  }

  static Frame decode(byte[] buffer, int offset, int length) {
    ByteBuffer input = ByteBuffer.wrap(buffer, offset, length).order(ByteOrder.LITTLE_ENDIAN);
    if (input.get() != FrameType.REPLICATION) {
      throw GenlockException.invalidArgument(
          "frame type " + buffer[offset] + " is not accepted on the peer port");
    }
    String clusterId = getText(input);
    Roster.Reader sender = new Roster.Reader(getText(input), input.getLong());
    RoundTripMeter.Timestamps timestamps =
        new RoundTripMeter.Timestamps(input.getLong(), input.getLong(), input.getLong());
    List<PeerMessage> messages = new ArrayList<>();
    while (input.hasRemaining()) {
      messages.add(getMessage(input));
    }
    return new Frame(clusterId, sender, timestamps, messages);
  }

  private static PeerMessage getMessage(ByteBuffer input) {
    byte kind = input.get();
    int shardId = input.getInt();
    long term = input.getLong();
    return switch (kind) {
      case APPEND ->
          new Append(
              shardId,
              term,
              input.getLong(),
              input.getLong(),
              input.getLong(),
              input.get() != 0,
              getEntries(input));
      case ACK -> getAck(shardId, term, input);
      case WITNESS_LIST -> new WitnessList(shardId, term, input.getLong(), getWitnesses(input));
      case SCHEDULE ->
          new Schedule(shardId, term, input.getLong(), getTime(input), input.get() != 0);
      case DECISION ->
          new Decision(
              shardId,
              term,
              input.getLong(),
              input.getLong(),
              input.get() != 0 ? getTime(input) : null);
      case CONFIRMATION -> new Confirmation(shardId, term, input.getLong());
      case WITNESS_QUERY ->
          new WitnessQuery(
              shardId, input.getLong(), input.getLong(), input.getLong(), input.getLong());
      case WITNESS_REPLY ->
          new WitnessReply(
              shardId,
              input.getLong(),
              input.getLong(),
              input.getLong(),
              input.getLong(),
              input.get() != 0
                  ? new Schedule(shardId, input.getLong(), input.getLong(), getTime(input), true)
                  : null,
              input.getLong(),
              input.getLong());
      case COMMIT_QUERY -> new CommitQuery(shardId, term, input.getLong());
      case COMMIT_REPLY -> new CommitReply(shardId, term, input.getLong(), input.getLong());
      case SNAPSHOT_CHUNK ->
          new SnapshotChunk(
              shardId,
              term,
              input.getLong(),
              input.getInt(),
              input.get() != 0,
              input.get() != 0,
              getBytes(input));
      case SNAPSHOT_ACK -> new SnapshotAck(shardId, term, input.getLong(), input.getInt());
      case SNAPSHOT_NEEDED -> new SnapshotNeeded(shardId, term, input.getLong());
      case SNAPSHOT_REQUEST ->
          new SnapshotRequest(shardId, term, input.getLong(), input.getInt(), getSources(input));
      case SNAPSHOT_END -> new SnapshotEnd(shardId, term, input.getLong());
      case ARCHIVE_REQUEST ->
          new ArchiveRequest(
              shardId,
              term,
              input.getLong(),
              input.getInt(),
              input.getLong(),
              input.getLong(),
              input.getLong());
      case ARCHIVE_PAGE ->
          new ArchivePage(
              shardId, input.getLong(), input.getLong(), input.getLong(), getBytes(input));
      case IMPORT ->
          new Import(shardId, input.getInt(), input.getLong(), input.getLong(), getBytes(input));
      case IMPORT_ACK -> new ImportAck(shardId, input.getLong());
      case PROXY_REQUEST -> new ProxyRequest(getBytes(input));
      case PROXY_REPLY -> new ProxyReply(input.getLong(), getBytes(input));
      case FRAGMENT ->
          new Fragment(shardId, input.getLong(), input.getInt(), input.getInt(), getBytes(input));
      case POLL -> getPoll(shardId, input);
      case PUBLICATION ->
          new PeerMessage.Publication(
              getPoll(shardId, input),
              input.getLong(),
              input.getLong(),
              getBounds(input),
              getEntries(input),
              input.get() != 0,
              getEntries(input));
      case ENTRY_REQUEST ->
          new PeerMessage.EntryRequest(
              shardId,
              input.getLong(),
              input.getLong(),
              input.getLong(),
              input.getLong(),
              getSources(input));
      case SOURCE_REQUEST ->
          new PeerMessage.SourceRequest(
              shardId,
              input.getLong(),
              input.getLong(),
              getSources(input),
              getSources(input),
              getCursor(input),
              input.getInt());
      case SOURCE_PAGE ->
          new PeerMessage.SourcePage(
              shardId, input.getLong(), input.getLong(), getCursor(input), getBytes(input));
      case ENTRY_REPLY -> new PeerMessage.EntryReply(shardId, input.getLong(), getEntries(input));
      case PING -> new Ping();
      case PONG -> new Pong();
      case FORWARD ->
          new Forward(getTexts(input), FORWARD_CONTENTS.get(input.get()), getBytes(input));
      case FORWARDED -> getRelayed(input);
      case LOG_QUERY -> new LogQuery(shardId, term);
      case LOG_REPLY ->
          new LogReply(shardId, term, input.getLong(), input.getLong(), getText(input));
      default -> throw GenlockException.invalidArgument("unknown peer message kind " + kind);
    };
  }

  /** One byte is 0 for a cache, and otherwise has a voter's pressure, which 0.4.0 ignores. */
  private static Ack getAck(int shardId, long term, ByteBuffer input) {
    long replicaId = input.getLong();
    long rosterVersion = input.getLong();
    byte kindCode = input.get();
    return new Ack(
        shardId,
        term,
        replicaId,
        rosterVersion,
        kindCode != 0 ? ReplicaKind.VOTER : ReplicaKind.CACHE,
        input.get() != 0,
        input.getLong(),
        DISK_PRESSURES.get(Math.clamp(kindCode - 1, 0, DISK_PRESSURES.size() - 1)));
  }

  private static SourceSet getSources(ByteBuffer input) {
    return SourceSet.decode(getBytes(input));
  }

  private static PeerMessage.SourceCursor getCursor(ByteBuffer input) {
    return new PeerMessage.SourceCursor(input.getLong(), input.getLong(), input.getLong());
  }

  private static ReferenceTime getTime(ByteBuffer input) {
    return new ReferenceTime(input.getLong(), input.getLong());
  }

  private static List<CommitWitness> getWitnesses(ByteBuffer input) {
    List<CommitWitness> witnesses = new ArrayList<>(2);
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      witnesses.add(new CommitWitness(getText(input), input.getLong()));
    }
    return witnesses;
  }

  private static PeerMessage.Poll getPoll(int shardId, ByteBuffer input) {
    return new PeerMessage.Poll(
        shardId,
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        POLL_KINDS.get(input.get()));
  }

  private static List<PeerMessage.VisibilityBounds> getBounds(ByteBuffer input) {
    List<PeerMessage.VisibilityBounds> bounds = new ArrayList<>();
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      bounds.add(
          new PeerMessage.VisibilityBounds(
              input.get() != 0 ? input.getLong() : null, input.getLong()));
    }
    return bounds;
  }

  private static List<LogEntry> getEntries(ByteBuffer input) {
    List<LogEntry> entries = new ArrayList<>(1);
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      entries.add(new LogEntry(getBytes(input)));
    }
    return entries;
  }

  static Relayed decodeRelayed(byte[] buffer, int offset, int length) {
    Frame frame = decode(buffer, offset, length);
    return new Relayed(frame.sender(), frame.messages());
  }

  private static Relayed getRelayed(ByteBuffer input) {
    int length = input.getInt();
    Objects.checkFromIndexSize(0, length, input.remaining());
    int offset = input.position();
    input.position(offset + length);
    return decodeRelayed(input.array(), input.arrayOffset() + offset, length);
  }

  private static List<String> getTexts(ByteBuffer input) {
    List<String> texts = new ArrayList<>();
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      texts.add(getText(input));
    }
    return texts;
  }

  private static String getText(ByteBuffer input) {
    return new String(getBytes(input), UTF_8);
  }

  private static byte[] getBytes(ByteBuffer input) {
    int length = input.getInt();
    Objects.checkFromIndexSize(0, length, input.remaining());
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }

  private ByteBuffer putHeader(byte kind, PeerMessage message) {
    return output.put(kind).putInt(message.shardId()).putLong(message.term());
  }

  private ByteBuffer putTime(ReferenceTime time) {
    return output.putLong(time.referenceId()).putLong(time.nanos());
  }

  private void putCursor(PeerMessage.SourceCursor cursor) {
    output.putLong(cursor.tablesId()).putLong(cursor.position()).putLong(cursor.offset());
  }

  private void putEntries(List<LogEntry> entries) {
    output.putInt(entries.size());
    for (LogEntry entry : entries) {
      putBytes(entry.getBytes());
    }
  }

  private void putPoll(PeerMessage.Poll poll) {
    output.putLong(poll.forcedRecoveryEpoch()).putLong(poll.pollId()).putLong(poll.heldIndex());
    output.putLong(poll.sentNanos()).putLong(poll.suspendedNanos());
    output.put((byte) POLL_KINDS.indexOf(poll.kind()));
  }

  private void putPublication(PeerMessage.Publication publication) {
    putHeader(PUBLICATION, publication);
    putPoll(publication.poll());
    output.putLong(publication.timeNanos()).putLong(publication.suspendedNanos());
    output.putInt(publication.bounds().size());
    for (PeerMessage.VisibilityBounds bounds : publication.bounds()) {
      reserve(0);
      output.put(toByte(bounds.earliestNanos() != null));
      if (bounds.earliestNanos() != null) {
        output.putLong(bounds.earliestNanos());
      }
      output.putLong(bounds.latestNanos());
    }
    putEntries(publication.entries());
    output.put(toByte(publication.isComplete()));
    putEntries(publication.undecided());
  }

  private void putBytes(byte[] bytes) {
    reserve(bytes.length);
    output.putInt(bytes.length).put(bytes);
  }

  private void reserve(int variableBytes) {
    int needed = variableBytes + MAX_FIXED_BYTES;
    if (output.remaining() < needed) {
      output = allocate(2 * (output.position() + needed)).put(output.flip());
    }
  }

  private static ByteBuffer allocate(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static byte toByte(boolean value) {
    return (byte) (value ? 1 : 0);
  }
}
