package dev.genlock.launcher.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PidFileTest {
  @TempDir Path directory;
  private final String marker = PidFile.createMarker();
  private Path pidFile;
  private Process process;

  @BeforeEach
  void startProcess() throws IOException {
    pidFile = directory.resolve("node.pid");
    process = new ProcessBuilder("sh", "-c", "read line", marker).start();
  }

  @AfterEach
  void stopProcess() {
    process.destroyForcibly();
  }

  @Test
  void findsTheProcessOnlyWhileItRuns() throws Exception {
    PidFile.write(pidFile, process.pid(), marker);
    await()
        .untilAsserted(() -> assertThat(PidFile.findProcess(pidFile)).contains(process.toHandle()));

    process.destroyForcibly().waitFor();

    assertThat(PidFile.findProcess(pidFile)).isEmpty();
  }

  @Test
  void ignoresAnotherProcessThatReusesThePid() throws IOException {
    PidFile.write(pidFile, process.pid(), PidFile.createMarker());

    assertThat(PidFile.findProcess(pidFile)).isEmpty();
  }

  @Test
  void ignoresAFileWithoutAMarker() throws IOException {
    Files.writeString(pidFile, process.pid() + "\n\n");

    assertThat(PidFile.findProcess(pidFile)).isEmpty();
  }
}
