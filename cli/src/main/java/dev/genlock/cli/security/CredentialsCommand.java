package dev.genlock.cli.security;

import dev.genlock.cli.command.Output;
import dev.genlock.launcher.credentials.Authority;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code genlock credentials}. */
@Command(name = "credentials", description = "Create or renew a cluster's certificates and keys.")
public final class CredentialsCommand {
  /** The arguments of both subcommands. */
  static final class Target {
    @Parameters(paramLabel = "DIR", description = "The credentials directory.")
    Path directory;

    @Option(
        names = "--host",
        paramLabel = "HOST",
        split = ",",
        description =
            "A name or address by which HTTP and gRPC clients reach a gateway or a metrics port."
                + " Repeatable; *.domain is allowed. Loopback is always included.")
    List<String> hosts = new ArrayList<>();
  }

  record Paths(String nodeDir, String caFile, String adminTokenFile) {
    static Paths of(Authority authority) {
      return new Paths(
          authority.getNodeDirectory().toString(),
          authority.getCaFile().toString(),
          authority.getAdminTokenFile().toString());
    }
  }

  @Command(
      name = "create",
      description = "Create an authority, node credentials and an admin token.")
  void createCredentials(@Mixin Target target, @Mixin Output output) {
    Paths paths = Paths.of(Authority.create(target.directory.toAbsolutePath(), target.hosts));
    output.printResult(
        paths,
        () ->
            """
            Copy %s to each node, and name the copy with 'genlock server --credentials'.
            Keep the rest of the directory off the nodes. For clients:
            export GENLOCK_CA_FILE=%s
            export GENLOCK_TOKEN_FILE=%s\
            """
                .formatted(paths.nodeDir(), paths.caFile(), paths.adminTokenFile()));
  }

  @Command(
      name = "renew",
      description =
          "Replace the node key and certificate. Without --host, the hosts stay the same.")
  void renewCertificate(@Mixin Target target, @Mixin Output output) {
    Authority authority = new Authority(target.directory.toAbsolutePath());
    authority.renewNodeCertificate(target.hosts);
    output.printResult(
        Paths.of(authority),
        () ->
            "The certificate is valid for: %s%nCopy %s to each node, and restart them one by one."
                .formatted(String.join(", ", authority.readHosts()), authority.getNodeDirectory()));
  }
}
