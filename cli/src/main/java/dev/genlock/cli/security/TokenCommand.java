package dev.genlock.cli.security;

import dev.genlock.cli.command.Output;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.GenlockException;
import dev.genlock.launcher.credentials.Authority;
import dev.genlock.protocol.security.NodeCredentials;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.security.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code genlock token}. */
@Command(name = "token", description = "Issue or revoke the tokens of clients.")
public final class TokenCommand {
  private static final Duration MAX_VALIDITY = Duration.ofDays(3650);

  /** The option that every subcommand takes. */
  static final class Target {
    @Option(
        names = "--credentials",
        required = true,
        paramLabel = "DIR",
        description = "The directory from 'genlock credentials create'.")
    Path directory;

    Authority getAuthority() {
      return new Authority(directory);
    }
  }

  /** The claims of a new token. */
  static final class Claims {
    @Option(
        names = "--name",
        required = true,
        paramLabel = "NAME",
        description = "The caller's name, which 'history' shows.")
    String name;

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description = Principal.ROLE_HELP + ". A name of * matches all. Repeatable.")
    List<String> roles;

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        description = "At most 3650d. Default: ${DEFAULT-VALUE}.")
    String expiresIn = "90d";

    Duration getValidity() {
      Duration validity = Durations.parse(expiresIn);
      if (validity == null || validity.toSeconds() < 1 || validity.compareTo(MAX_VALIDITY) > 0) {
        throw GenlockException.invalidArgument(
            "--expires-in is " + expiresIn + "; expected a duration from 1s to 3650d");
      }
      return validity;
    }
  }

  record Result(String id, String name, List<String> roles, String expiry, String file) {}

  @Command(name = "issue", description = "Sign a token, and write it to a file with mode 0600.")
  void issueToken(
      @Mixin Target target,
      @Mixin Claims claims,
      @Option(
              names = {"-o", "--output"},
              required = true,
              paramLabel = "FILE",
              description = "The token file, which is replaced atomically.")
          Path file,
      @Mixin Output output)
      throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      throw GenlockException.invalidArgument("--output " + file + " is not a regular file");
    }
    Authority.IssuedToken issued =
        target.getAuthority().issueToken(claims.name, claims.roles, claims.getValidity());
    Authority.writePrivateFile(file, issued.text() + "\n");
    Token token = issued.claims();
    String expiry = Instant.ofEpochSecond(token.exp()).toString();
    output.printResult(
        new Result(token.jti(), token.sub(), token.roles(), expiry, file.toString()),
        () -> "Wrote %s. Its id is %s, and it expires at %s.".formatted(file, token.jti(), expiry));
  }

  @Command(name = "revoke", description = "Add a token's id to the nodes' list of revoked tokens.")
  void revokeToken(
      @Mixin Target target,
      @Parameters(paramLabel = "ID", description = "The id that 'issue' printed.") String id,
      @Mixin Output output) {
    // The argument is not quoted, because it may be the token itself.
    if (!id.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}")) {
      throw GenlockException.invalidArgument("ID must be the UUID that 'token issue' printed");
    }
    target.getAuthority().revokeToken(UUID.fromString(id));
    printFileToCopy(
        target,
        NodeCredentials.REVOKED_TOKENS_FILE,
        " and " + NodeCredentials.TOKEN_KEYS_FILE,
        output);
  }

  @Command(name = "rotate-key", description = "Sign later tokens with a new key.")
  void rotateKey(
      @Mixin Target target,
      @Option(names = "--revoke-all", description = "Also invalidate every existing token.")
          boolean revokeAll,
      @Mixin Output output) {
    target.getAuthority().rotateTokenKey(!revokeAll);
    printFileToCopy(target, NodeCredentials.TOKEN_KEYS_FILE, "", output);
  }

  private static void printFileToCopy(
      Target target, String fileName, String otherFiles, Output output) {
    Path file = target.getAuthority().getNodeDirectory().resolve(fileName);
    output.printResult(
        Map.of("file", file.toString()),
        () ->
            "Copy "
                + file
                + otherFiles
                + " to each node. It takes effect within 3 s, without a restart.");
  }
}
