package dev.genlock.launcher.credentials;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.security.ClientCredentials;
import dev.genlock.protocol.security.NodeCredentials;
import dev.genlock.protocol.security.PemFiles;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.security.RevocationFile;
import dev.genlock.protocol.security.Token;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A cluster's credentials directory. Only {@code node/} is copied to the nodes, so a node can
 * verify certificates and tokens, but issue neither.
 *
 * <pre>
 * ca.pem       the certificate that clients trust
 * admin.token  a first token
 * authority/   the keys that sign certificates and tokens
 * node/        the files of {@link NodeCredentials}
 * </pre>
 */
public record Authority(Path directory) {
  private static final Duration ADMIN_TOKEN_VALIDITY = Duration.ofDays(365);
  private static final List<String> DEFAULT_HOSTS =
      List.of(NodeCredentials.NODE_NAME, "localhost", "127.0.0.1", "::1");

  /** A token's claims and its secret text. */
  public record IssuedToken(Token claims, String text) {
    @Override
    public String toString() {
      return claims.toString();
    }
  }

  private interface Change {
    void apply() throws IOException, GeneralSecurityException;
  }

  /**
   * Fills a directory that is absent or empty.
   *
   * @param hosts the names by which HTTP and gRPC clients reach nodes, besides loopback
   */
  public static Authority create(Path directory, List<String> hosts) {
    Authority authority = new Authority(directory);
    hosts.forEach(Certificates::convertHost);
    authority.applyChange(() -> authority.createFiles(hosts));
    return authority;
  }

  public Path getCaFile() {
    return directory.resolve(NodeCredentials.CA_FILE);
  }

  public Path getAdminTokenFile() {
    return directory.resolve("admin.token");
  }

  public Path getNodeDirectory() {
    return directory.resolve("node");
  }

  public ClientCredentials getAdminCredentials() {
    return ClientCredentials.fromFiles(getCaFile(), getAdminTokenFile());
  }

  public IssuedToken issueToken(String name, List<String> roles, Duration validity) {
    Token claims =
        new Token(
            UUID.randomUUID().toString(),
            name,
            Instant.now().plus(validity).getEpochSecond(),
            roles);
    return new IssuedToken(
        claims, claims.sign(PemFiles.readPrivateKey(getTokenKeyFile(), Token.ALGORITHM)));
  }

  public void revokeToken(UUID tokenId) {
    applyLockedChange(() -> addRevocations(tokenId + "\n"));
  }

  /** Signs later tokens with a new key. Earlier tokens stay valid if {@code keepOldKeys}. */
  public void rotateTokenKey(boolean keepOldKeys) {
    applyLockedChange(
        () -> {
          // The marker is not added, because the nodes may get no new file of revocations.
          String oldText = PemFiles.readText(getPublicKeysFile());
          String marker = RevocationFile.hasKeysMarker(oldText) ? RevocationFile.KEYS_MARKER : "";
          createTokenKey(marker, keepOldKeys ? oldText.replace(marker, "") : "");
          if (!keepOldKeys) {
            // A truncated list is complete again, because no earlier token is valid.
            writePrivateFile(getRevocationsFile(), readRemainingRevocations().formatWithCount(""));
          }
        });
  }

  /**
   * Replaces the node key and certificate. Nodes with the old and the new one trust each other.
   *
   * @param hosts as for {@link #create}; if empty, those of the present certificate
   */
  public void renewNodeCertificate(List<String> hosts) {
    applyLockedChange(
        () -> {
          addRevocations("");
          createNodeCertificate(hosts.isEmpty() ? readHosts() : hosts);
        });
  }

  /** Returns the names and addresses in the node certificate. */
  public List<String> readHosts() {
    return Certificates.listHosts(PemFiles.readCertificates(getCertificateFile()).getFirst());
  }

  private RevocationFile readRemainingRevocations() {
    try {
      return RevocationFile.read(getRevocationsFile());
    } catch (GenlockException unreadable) {
      return new RevocationFile(getRevocationsFile(), "");
    }
  }

  /** Also makes the nodes require the count in the file, which earlier releases did not write. */
  private void addRevocations(String lines) throws IOException {
    RevocationFile revocations = RevocationFile.read(getRevocationsFile());
    revocations.checkCount(getPublicKeysFile());
    writePrivateFile(getRevocationsFile(), revocations.formatWithCount(lines));
    String keysText = PemFiles.readText(getPublicKeysFile());
    if (!RevocationFile.hasKeysMarker(keysText)) {
      writePrivateFile(getPublicKeysFile(), RevocationFile.KEYS_MARKER + keysText);
    }
  }

  /** Replaces {@code file} atomically with one that only its owner can read. */
  public static void writePrivateFile(Path file, String text) throws IOException {
    writePrivateFile(file, text.getBytes(StandardCharsets.UTF_8));
  }

  /** Replaces {@code file} atomically and durably by one that only its owner can read. */
  public static void writePrivateFile(Path file, byte[] content) throws IOException {
    Path temporary =
        Files.createTempFile(
            file.toAbsolutePath().getParent(),
            ".genlock",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      Files.write(temporary, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel directory = FileChannel.open(file.toAbsolutePath().getParent())) {
        directory.force(true);
      }
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  private void createFiles(List<String> hosts) throws IOException, GeneralSecurityException {
    try (Stream<Path> entries = Files.list(Files.createDirectories(directory))) {
      if (entries.findAny().isPresent()) {
        throw new GenlockException(
            ErrorCode.CONFLICT, directory + " is not empty; credentials are never overwritten");
      }
    }
    for (Path child : List.of(directory.resolve("authority"), getNodeDirectory())) {
      Files.createDirectory(
          child,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
    KeyPair keys = generateCertificateKeys();
    writePrivateKey(getCaKeyFile(), keys.getPrivate());
    String certificate = Certificates.createAuthority(keys);
    for (Path file : List.of(getCaFile(), getNodeDirectory().resolve(NodeCredentials.CA_FILE))) {
      Files.writeString(file, certificate, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
    }
    createNodeCertificate(hosts);
    createTokenKey(RevocationFile.KEYS_MARKER, "");
    writePrivateFile(
        getRevocationsFile(), new RevocationFile(getRevocationsFile(), "").formatWithCount(""));
    writePrivateFile(
        getAdminTokenFile(),
        issueToken("admin", List.of(Principal.ADMIN), ADMIN_TOKEN_VALIDITY).text() + "\n");
  }

  private void createNodeCertificate(List<String> hosts)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateCertificateKeys();
    String certificate =
        Certificates.createNode(
            PemFiles.readCertificates(getCaFile()).getFirst(),
            PemFiles.readPrivateKey(getCaKeyFile(), "EC"),
            keys.getPublic(),
            Stream.concat(DEFAULT_HOSTS.stream(), hosts.stream()).toList());
    writePrivateKey(getNodeDirectory().resolve(NodeCredentials.KEY_FILE), keys.getPrivate());
    writePrivateFile(getCertificateFile(), certificate);
  }

  private void createTokenKey(String header, String otherPublicKeys)
      throws IOException, GeneralSecurityException {
    KeyPair keys = KeyPairGenerator.getInstance(Token.ALGORITHM).generateKeyPair();
    writePrivateFile(
        getPublicKeysFile(),
        header
            + PemFiles.format(PemFiles.PUBLIC_KEY, keys.getPublic().getEncoded())
            + otherPublicKeys);
    writePrivateKey(getTokenKeyFile(), keys.getPrivate());
  }

  private Path getCertificateFile() {
    return getNodeDirectory().resolve(NodeCredentials.CERTIFICATE_FILE);
  }

  private Path getPublicKeysFile() {
    return getNodeDirectory().resolve(NodeCredentials.TOKEN_KEYS_FILE);
  }

  private Path getRevocationsFile() {
    return getNodeDirectory().resolve(NodeCredentials.REVOKED_TOKENS_FILE);
  }

  private Path getCaKeyFile() {
    return directory.resolve("authority").resolve("ca.key");
  }

  private Path getTokenKeyFile() {
    return directory.resolve("authority").resolve("token.key");
  }

  private static KeyPair generateCertificateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static void writePrivateKey(Path file, Key key) throws IOException {
    writePrivateFile(file, PemFiles.format(PemFiles.PRIVATE_KEY, key.getEncoded()));
  }

  /** Excludes the changes of other processes, so that no concurrent revocation is lost. */
  private void applyLockedChange(Change change) {
    Path lockFile = directory.resolve(".lock");
    applyChange(
        () -> {
          try (FileChannel channel =
                  FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
              FileLock _ = channel.lock()) {
            change.apply();
          }
        });
  }

  private void applyChange(Change change) {
    try {
      change.apply();
    } catch (IOException | GeneralSecurityException e) {
      throw GenlockException.invalidArgument(
          "cannot write the credentials in " + directory + ": " + e);
    }
  }
}
