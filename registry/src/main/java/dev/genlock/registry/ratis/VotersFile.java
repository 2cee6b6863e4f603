package dev.genlock.registry.ratis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * Ratis's copy of the last applied list of voters. Ratis writes it without a checksum, and falls
 * back to the founders if it cannot parse it. A checksum is added as a first field that Ratis
 * skips.
 */
record VotersFile(Path path) {
  /** The Protobuf tag of field 15 with 32 bits. */
  private static final byte CHECKSUM_TAG = (15 << 3) | 5;

  /** Fails if Ratis could not save the voters of entry {@code index}, which a purge would lose. */
  void addChecksum(long index) throws IOException {
    if (!Files.exists(path)) {
      throw new UnsavedMetadataException(path);
    }
    byte[] bytes = Files.readAllBytes(path);
    if (LogEntryProto.parseFrom(bytes).getIndex() < index) {
      throw new UnsavedMetadataException(path);
    }
    byte[] body = Checksums.addChecksum(bytes);
    // Another thread of Ratis may be using the usual temporary file.
    DirectorySync.writeFile(
        path,
        path.resolveSibling("voters.tmp"),
        ByteBuffer.allocate(1 + body.length).put(CHECKSUM_TAG).put(body).array());
  }

  /** A file of an earlier release, or of a crash before {@link #addChecksum}, has no checksum. */
  void checkContent() throws IOException {
    if (!Files.exists(path)) {
      return;
    }
    byte[] bytes = Files.readAllBytes(path);
    boolean valid;
    try {
      LogEntryProto entry = LogEntryProto.parseFrom(bytes);
      if (!entry.getUnknownFields().asMap().isEmpty()) {
        Checksums.removeChecksum(Arrays.copyOfRange(bytes, 1, bytes.length), path);
      }
      RaftConfiguration configuration = LogProtoUtils.toRaftConfiguration(entry);
      valid =
          (bytes[0] == CHECKSUM_TAG || entry.getUnknownFields().asMap().isEmpty())
              && !configuration.getCurrentPeers().isEmpty()
              && configuration.getAllPeers().stream().allMatch(VotersFile::hasAddressOfId);
    } catch (InvalidProtocolBufferException | RuntimeException e) {
      valid = false;
    }
    if (!valid) {
      throw new DamagedDataException(path + " is corrupt: it is no valid list of voters");
    }
  }

  private static boolean hasAddressOfId(RaftPeer peer) {
    return Member.fromPeerId(peer.getId()).toPeer().getAddress().equals(peer.getAddress());
  }
}
