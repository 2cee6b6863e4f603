package dev.genlock.launcher.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files that an interrupted {@code cluster up} leaves never block the next one. */
class TornClusterFilesTest {
  @TempDir Path directory;

  @Test
  void tornOptionsKeepThePreviousOnes() throws IOException {
    ClusterFile.writeOptions(directory, ClusterOptions.DEFAULT);
    Files.writeString(directory.resolve("cluster.json.tmp"), "{\"vers" + "\0".repeat(4000));
    assertThat(ClusterFile.readOptions(directory)).contains(ClusterOptions.DEFAULT);

    ClusterOptions larger = ClusterOptions.DEFAULT.withStoreNodeCount(7);
    ClusterFile.writeOptions(directory, larger);

    assertThat(ClusterFile.readOptions(directory)).contains(larger);
  }

  @Test
  void tornPidFileNamesNoProcess() throws IOException {
    Path file = directory.resolve("node.pid");
    PidFile.write(file, ProcessHandle.current().pid(), PidFile.createMarker());
    byte[] content = Files.readAllBytes(file);

    for (int length = 0; length < content.length; length++) {
      Files.write(file, Arrays.copyOf(Arrays.copyOf(content, length), content.length));
      assertThat(PidFile.findProcess(file)).isEmpty();
    }
  }

  @Test
  void tornCredentialsAreCreatedAgain() throws IOException {
    Path torn = Files.createDirectory(directory.resolve("credentials.tmp"));
    Files.writeString(torn.resolve("ca.pem"), "-----BEG");
    LocalCluster cluster =
        LocalCluster.create(directory, ClusterOptions.DEFAULT.withSecure(true), NodeHosts.LOOPBACK);

    cluster.createCredentials();

    assertThat(cluster.getAuthority().getCaFile()).content().contains("END CERTIFICATE");
    assertThat(cluster.getAuthority().getAdminTokenFile()).isNotEmptyFile();
  }
}
