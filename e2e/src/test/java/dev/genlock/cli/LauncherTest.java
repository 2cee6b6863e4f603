package dev.genlock.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the distribution's script with a stub JVM that prints its arguments. */
class LauncherTest {
  @TempDir Path distribution;

  @BeforeEach
  void createDistribution() throws IOException {
    Path bin = Files.createDirectory(distribution.resolve("bin"));
    Files.copy(Path.of("../cli/src/main/bin/genlock"), bin.resolve("genlock"));
    Files.writeString(bin.resolve("find-jdk.sh"), "JAVA_HOME=$distribution\n");
    Path java = Files.writeString(bin.resolve("java"), "#!/bin/sh\nprintf '%s\\n' \"$@\"\n");
    assertThat(java.toFile().setExecutable(true)).isTrue();
  }

  @Test
  void urlAndJsonMayPrecedeTheSubcommand() throws IOException {
    assertThat(runLauncher("--url", "host:1", "--json", "apply", "a b.yaml"))
        .endsWith(Genlock.class.getName(), "apply", "a b.yaml", "--url", "host:1", "--json");
    assertThat(runLauncher("--json", "bench")).isEqualTo(runLauncher("bench", "--json"));
    assertThat(runLauncher("--url")).endsWith(Genlock.class.getName(), "--url");
  }

  private List<String> runLauncher(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("bash", distribution + "/bin/genlock"));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8).lines().toList();
  }

  @Test
  void uninstalledLocaleCategoryIsOverridden() throws IOException {
    Files.writeString(distribution.resolve("bin/java"), "#!/bin/sh\necho \"LC_ALL=$LC_ALL\"\n");
    ProcessBuilder launcher = new ProcessBuilder("bash", distribution + "/bin/genlock", "get");
    launcher.environment().remove("LC_ALL");
    launcher.environment().putAll(Map.of("LANG", "C.UTF-8", "LC_TIME", "xx_XX.UTF-8"));
    assertThat(launcher.start().getInputStream()).hasContent("LC_ALL=C.UTF-8");
  }
}
