package dev.genlock.registry.ratis;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.protocol.codec.MessageCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.ratis.protocol.RaftGroupId;

/**
 * The data directory of a registry node: the file that holds its identity, and the Ratis storage.
 * Ratis formats whatever it finds empty, so every decision to format is made here.
 */
final class MemberDirectory {
  private static final byte VERSION = 1;

  /** Starts an identity file that has a checksum. One without starts with {@link #VERSION}. */
  private static final byte CHECKSUM_MARKER = 2;

  private static final String QUARANTINE_PREFIX = "quarantine-";
  private static final String IDENTITY_FILE = "identity";
  static final String STORAGE_DIRECTORY = "raft";

  /** {@code founders} is empty until the member has joined a group. */
  record Identity(Member member, List<Member> founders) {}

  private final Path directory;
  private final boolean newlyFormatted;
  private volatile Identity identity;

  private MemberDirectory(Path directory, Identity identity, boolean newlyFormatted) {
    this.directory = directory;
    this.identity = identity;
    this.newlyFormatted = newlyFormatted;
  }

  /**
   * Opens {@code directory}. An empty one gets a new disk id if {@code mayFormat} is true or its
   * data was quarantined.
   */
  static MemberDirectory open(Path directory, Address address, int consensusPort, boolean mayFormat)
      throws IOException {
    finishInterruptedQuarantine(directory);
    Path identityFile = directory.resolve(IDENTITY_FILE);
    if (!Files.exists(identityFile)) {
      if (!(mayFormat || hasQuarantine(directory))
          || Files.exists(directory.resolve(STORAGE_DIRECTORY))) {
        throw GenlockException.invalidArgument(
            "%s is missing; for a new cluster or a lost disk, start on an empty directory with --format"
                .formatted(identityFile));
      }
      String diskId = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
      Identity identity = new Identity(new Member(address, consensusPort, diskId), List.of());
      Files.createDirectories(directory);
      DirectorySync.force(directory.resolve(".."));
      writeIdentity(directory, identity);
      return new MemberDirectory(directory, identity, true);
    }
    Identity identity;
    try {
      identity = MessageCodec.decodeVersioned(VERSION, readIdentity(identityFile), Identity.class);
    } catch (GenlockException e) {
      throw e.withContext(identityFile.toString());
    }
    Member member = identity.member();
    if (!member.address().equals(address) || member.consensusPort() != consensusPort) {
      throw GenlockException.invalidArgument(
          "%s belongs to the registry node at %s with consensus port %d, not to %s with port %d"
              .formatted(
                  directory, member.address(), member.consensusPort(), address, consensusPort));
    }
    MemberDirectory opened = new MemberDirectory(directory, identity, false);
    if (!identity.founders().isEmpty() && !Files.isDirectory(opened.getGroupDirectory())) {
      throw GenlockException.invalidArgument(
          "the log %s is missing; empty %s and start with --format to rejoin under a new id"
              .formatted(opened.getGroupDirectory(), directory));
    }
    new VotersFile(opened.getGroupFiles().getVotersFile()).checkContent();
    return opened;
  }

  /** Returns true if this process created the identity, so that it has promised nothing before. */
  boolean isNewlyFormatted() {
    return newlyFormatted;
  }

  Member getMember() {
    return identity.member();
  }

  List<Member> getFounders() {
    return identity.founders();
  }

  /** Binds the directory permanently to the group that {@code founders} created. */
  void joinGroup(List<Member> founders) throws IOException {
    identity = new Identity(identity.member(), List.copyOf(founders));
    Files.createDirectories(getGroupDirectory());
    DirectorySync.force(getStorageDirectory());
    DirectorySync.force(directory);
    writeIdentity(directory, identity);
  }

  /** Returns false after a quarantine: the cluster exists, so the node may only rejoin it. */
  boolean mayFoundGroup() {
    return !hasQuarantine(directory);
  }

  /** Moves the data of a directory that is not open aside. It is never deleted automatically. */
  static Path quarantine(Path directory) throws IOException {
    Path target = directory.resolve(QUARANTINE_PREFIX + (countQuarantines(directory) + 1));
    moveData(directory, Files.createDirectory(target));
    return target;
  }

  /** The identity is moved last, so without it and with the log a quarantine is incomplete. */
  private static void finishInterruptedQuarantine(Path directory) throws IOException {
    Path target = directory.resolve(QUARANTINE_PREFIX + countQuarantines(directory));
    if (Files.exists(target.resolve(STORAGE_DIRECTORY))
        && !Files.exists(target.resolve(IDENTITY_FILE))
        && !Files.exists(directory.resolve(STORAGE_DIRECTORY))) {
      moveData(directory, target);
    }
  }

  private static int countQuarantines(Path directory) {
    int count = 0;
    while (Files.exists(directory.resolve(QUARANTINE_PREFIX + (count + 1)))) {
      count++;
    }
    return count;
  }

  private static void moveData(Path directory, Path target) throws IOException {
    for (String name : List.of(STORAGE_DIRECTORY, IDENTITY_FILE)) {
      if (Files.exists(directory.resolve(name))) {
        Files.move(directory.resolve(name), target.resolve(name));
      }
    }
    DirectorySync.force(target);
    DirectorySync.force(directory);
  }

  private static boolean hasQuarantine(Path directory) {
    return Files.exists(directory.resolve(QUARANTINE_PREFIX + 1));
  }

  private static void writeIdentity(Path directory, Identity identity) throws IOException {
    byte[] body = Checksums.addChecksum(MessageCodec.encodeVersioned(VERSION, identity));
    DirectorySync.writeFile(
        directory.resolve(IDENTITY_FILE),
        ByteBuffer.allocate(1 + body.length).put(CHECKSUM_MARKER).put(body).array());
  }

  private static byte[] readIdentity(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    return bytes.length > 0 && bytes[0] == VERSION
        ? bytes
        : Checksums.removeChecksum(
            Arrays.copyOfRange(bytes, Math.min(1, bytes.length), bytes.length), file);
  }

  /** Returns an id that differs between clusters, so that Ratis refuses another one's messages. */
  RaftGroupId getGroupId() {
    String initialVoterIds =
        getFounders().stream().map(Member::diskId).collect(Collectors.joining(","));
    return RaftGroupId.valueOf(
        UUID.nameUUIDFromBytes(initialVoterIds.getBytes(StandardCharsets.UTF_8)));
  }

  Path getStorageDirectory() {
    return directory.resolve(STORAGE_DIRECTORY);
  }

  GroupFiles getGroupFiles() {
    return new GroupFiles(getGroupDirectory());
  }

  Path getGroupDirectory() {
    return getStorageDirectory().resolve(getGroupId().getUuid().toString());
  }
}
