package dev.genlock.launcher.credentials;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.security.NodeCredentials;
import dev.genlock.protocol.security.PemFiles;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.security.RevocationFile;
import dev.genlock.protocol.security.TokenVerifier;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuthorityTest {
  @TempDir Path directory;
  private Authority authority;
  private TokenVerifier verifier;
  private Instant now = Instant.now();

  @BeforeEach
  void createAuthority() {
    authority = Authority.create(directory.resolve("own"), List.of("gateway.example"));
    verifier =
        new TokenVerifier(
            authority.getNodeDirectory().resolve(NodeCredentials.TOKEN_KEYS_FILE),
            authority.getNodeDirectory().resolve(NodeCredentials.REVOKED_TOKENS_FILE),
            () -> now);
  }

  private Authority.IssuedToken issueToken(String... roles) {
    return authority.issueToken("ana", List.of(roles), Duration.ofHours(1));
  }

  private void assertRefused(String token, String expectedMessage) {
    assertThatThrownBy(() -> verifier.authenticate(token))
        .isInstanceOfSatisfying(
            GenlockException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED))
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining(token);
  }

  @Test
  void secretsAreReadableOnlyByTheirOwner() throws IOException {
    for (String name :
        List.of("admin.token", "authority/ca.key", "authority/token.key", "node/node.key")) {
      assertThat(Files.getPosixFilePermissions(authority.directory().resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void worldReadableNodeKeyIsRefused() throws IOException {
    Files.setPosixFilePermissions(
        authority.getNodeDirectory().resolve(NodeCredentials.KEY_FILE),
        PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> NodeCredentials.read(authority.getNodeDirectory()))
        .hasMessageContaining("chmod 600");
  }

  @Test
  void existingCredentialsAreNotOverwritten() {
    assertThatThrownBy(() -> Authority.create(authority.directory(), List.of()))
        .hasMessageContaining("is not empty");
  }

  @Test
  void renewedCertificateIsTrustedByTheSameAuthority() {
    Path file = authority.getNodeDirectory().resolve(NodeCredentials.CERTIFICATE_FILE);
    String before = PemFiles.readText(file);
    authority.renewNodeCertificate(List.of());
    assertThat(PemFiles.readText(file)).isNotEqualTo(before);
    assertThat(NodeCredentials.read(authority.getNodeDirectory()).getExpiry()).isAfter(now);
  }

  @Test
  void renewalKeepsTheHostsUnlessItNamesOthers() {
    authority.renewNodeCertificate(List.of("*.gateways.example", "10.0.0.1"));
    List<String> hosts = authority.readHosts();
    assertThat(hosts).contains("*.gateways.example", "10.0.0.1").doesNotContain("gateway.example");

    authority.renewNodeCertificate(List.of());

    assertThat(authority.readHosts()).isEqualTo(hosts);
  }

  @Test
  void cachedTokenExpires() {
    String token = issueToken("monitor").text();
    assertThat(verifier.authenticate(token).getName()).isEqualTo("ana");
    now = now.plus(Duration.ofHours(2));
    assertRefused(token, "expired");
  }

  @Test
  void tokenExpiresByClusterTime() {
    String token = issueToken("monitor").text();
    NodeCredentials credentials = NodeCredentials.read(authority.getNodeDirectory());
    NodeCredentials.useClusterTime(credentials, () -> Timestamps.toMicros(now));
    assertThat(NodeCredentials.getAuthenticator(credentials).authenticate(token).getName())
        .isEqualTo("ana");

    now = now.plus(Duration.ofHours(2));

    assertThatThrownBy(() -> NodeCredentials.getAuthenticator(credentials).authenticate(token))
        .hasMessageContaining("expired");
  }

  @Test
  void alteredOrForeignTokenIsRefused() {
    String reader = issueToken("reader:eta").text();
    String admin = issueToken("admin").text();
    String unsigned = admin.substring(0, admin.lastIndexOf('.'));
    assertRefused(unsigned + reader.substring(reader.lastIndexOf('.')), "signed");
    assertRefused(unsigned + ".", "signed");
    Authority other = Authority.create(directory.resolve("other"), List.of());
    assertRefused(other.getAdminCredentials().getToken(), "signed");
  }

  @Test
  void revocationAffectsOneTokenAndSurvivesADeletedFile() throws IOException {
    Authority.IssuedToken revoked = issueToken("admin");
    verifier.authenticate(revoked.text());
    authority.revokeToken(UUID.fromString(revoked.claims().jti()));
    verifier.reload();
    Files.delete(authority.getNodeDirectory().resolve(NodeCredentials.REVOKED_TOKENS_FILE));
    verifier.reload();
    assertRefused(revoked.text(), "revoked");
    assertThat(verifier.authenticate(issueToken("admin").text()).isAdmin()).isTrue();
  }

  @Test
  void revocationSurvivesATruncatedFile() throws IOException {
    Authority.IssuedToken revoked = issueToken("admin");
    authority.revokeToken(UUID.fromString(revoked.claims().jti()));
    verifier.reload();
    Path file = authority.getNodeDirectory().resolve(NodeCredentials.REVOKED_TOKENS_FILE);
    for (int length : new int[] {0, 20}) {
      Files.writeString(file, revoked.claims().jti().substring(0, length));
      verifier.reload();
      assertRefused(revoked.text(), "revoked");
    }
    assertThatThrownBy(() -> NodeCredentials.read(authority.getNodeDirectory()))
        .hasMessageContainingAll(file.toString(), "copy it again");
  }

  @Test
  void nodeDoesNotStartWithAnyTruncatedCopyOfTheRevocations() throws IOException {
    authority.revokeToken(UUID.randomUUID());
    authority.rotateTokenKey(true);
    authority.revokeToken(UUID.randomUUID());
    Path file = authority.getNodeDirectory().resolve(NodeCredentials.REVOKED_TOKENS_FILE);
    String text = Files.readString(file).stripTrailing();

    for (int length = text.length() - 1; length >= 0; length--) {
      Files.writeString(file, text.substring(0, length));
      assertThatThrownBy(() -> NodeCredentials.read(authority.getNodeDirectory()))
          .hasMessageContainingAll(file.toString(), "copy it again");
    }
    assertThatThrownBy(() -> authority.revokeToken(UUID.randomUUID()))
        .hasMessageContaining("--revoke-all");

    authority.rotateTokenKey(false);
    assertThat(NodeCredentials.read(authority.getNodeDirectory()).getExpiry()).isAfter(now);
  }

  @Test
  void credentialsOfRelease4MayHaveAnEmptyListUntilTheirFirstRevocation() throws IOException {
    writeRevocationsOfRelease4("");
    authority.rotateTokenKey(true);
    assertThat(NodeCredentials.read(authority.getNodeDirectory()).getExpiry()).isAfter(now);

    authority.revokeToken(UUID.randomUUID());
    Files.writeString(
        authority.getNodeDirectory().resolve(NodeCredentials.REVOKED_TOKENS_FILE), "");

    assertThatThrownBy(() -> NodeCredentials.read(authority.getNodeDirectory()))
        .hasMessageContaining("lacks its first line");
  }

  private void writeRevocationsOfRelease4(String text) throws IOException {
    Path keysFile = authority.getNodeDirectory().resolve(NodeCredentials.TOKEN_KEYS_FILE);
    Files.writeString(keysFile, Files.readString(keysFile).replace(RevocationFile.KEYS_MARKER, ""));
    Files.writeString(
        authority.getNodeDirectory().resolve(NodeCredentials.REVOKED_TOKENS_FILE), text);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revocationsHoldAfterAnEditOrAFailedAppend(boolean isOfRelease4) throws IOException {
    Path file = authority.getNodeDirectory().resolve(NodeCredentials.REVOKED_TOKENS_FILE);
    for (String format :
        List.of(
            "%s",
            "%s\n0123", "\uFEFF%s\r\n", "%s # laptop\n", "01234567-0123-0123-0123-0123%s\n")) {
      Authority.IssuedToken first = issueToken("admin");
      Authority.IssuedToken second = issueToken("admin");
      String edit = format.replace("%s", first.claims().jti());
      if (isOfRelease4) {
        writeRevocationsOfRelease4(edit);
      } else {
        Files.writeString(file, Files.readString(file) + edit);
      }

      authority.revokeToken(UUID.fromString(second.claims().jti()));
      verifier.reload();

      assertRefused(first.text(), "revoked");
      assertRefused(second.text(), "revoked");
    }
  }

  @Test
  void revocationsInAnotherEncodingAreRefused() throws IOException {
    Path file = authority.getNodeDirectory().resolve(NodeCredentials.REVOKED_TOKENS_FILE);
    Files.writeString(file, UUID.randomUUID() + "\r\n", StandardCharsets.UTF_16);

    assertThatThrownBy(() -> NodeCredentials.read(authority.getNodeDirectory()))
        .hasMessageContainingAll(file.toString(), "UTF-8");
  }

  @Test
  void keyRotationKeepsOldTokensUnlessAllAreRevoked() {
    String old = issueToken("admin").text();
    authority.rotateTokenKey(true);
    verifier.reload();
    assertThat(verifier.authenticate(old).isAdmin()).isTrue();
    assertThat(verifier.authenticate(issueToken("admin").text()).isAdmin()).isTrue();
    authority.rotateTokenKey(false);
    verifier.reload();
    assertRefused(old, "signed");
  }

  @Test
  void boundTokenPermitsOnlyItsManifestAndGeneration() {
    Principal caller = verifier.authenticate(issueToken("reader:eta/m1", "writer:stats@2").text());
    assertThat(caller.findBoundRoute()).isEqualTo(new Principal.BoundRoute("eta", "m1"));
    assertThat(caller.findBoundSource()).isEqualTo(new GenerationName("stats", 2));
    caller.checkRead("eta", "m1");
    caller.checkWrite("stats", 2);
    assertThatThrownBy(() -> caller.checkRead("eta", "m2")).hasMessageContaining("reader:eta");
    assertThatThrownBy(() -> caller.checkRead("eta/m1", "m2")).isInstanceOf(GenlockException.class);
    assertThatThrownBy(() -> caller.checkWrite("stats", 1)).hasMessageContaining("writer:stats");
    assertThatThrownBy(() -> caller.checkWrite("stats@2", 1)).hasMessageContaining("writer:stats");
  }
}
