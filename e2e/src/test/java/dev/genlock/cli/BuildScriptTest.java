package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the checkout's {@code genlock} script with a substitute for Maven. */
class BuildScriptTest {
  @TempDir Path checkout;

  @BeforeEach
  void createCheckout() throws IOException {
    Files.copy(Path.of("../genlock"), checkout.resolve("genlock"));
    Files.createDirectories(checkout.resolve("client/src/main"));
    Files.createDirectories(checkout.resolve("scripts"));
    Files.createFile(checkout.resolve("pom.xml"));
    Files.createFile(checkout.resolve("client/pom.xml"));
    Files.createFile(checkout.resolve("scripts/find-jdk.sh"));
  }

  @Test
  void buildStartsWithoutTheJarsOfAnEarlierVersion() throws Exception {
    Files.createFile(Files.createDirectory(checkout.resolve(".build")).resolve("maven-succeeded"));
    Path output = Files.createDirectories(checkout.resolve("client/target/launcher"));
    Path jar = Files.createFile(output.resolve("genlock-client-0.1.0.jar"));
    Path classes = Files.createDirectory(output.resolve("classes"));

    runBuild("exit 1");

    assertThat(jar).doesNotExist();
    assertThat(classes).exists();
  }

  @Test
  void buildAfterAnInterruptedOneDoesNotReuseItsTruncatedJar() throws Exception {
    Path jar = checkout.resolve("client/target/launcher/client.jar");

    runBuild(
        "mkdir -p client/target/launcher && touch client/target/launcher/client.jar && kill -9 $PPID");
    assertThat(jar).exists();
    runBuild("test -e client/target/launcher/client.jar || touch started-clean; exit 1");

    assertThat(checkout.resolve("started-clean")).exists();
  }

  private void runBuild(String mavenScript) throws IOException, InterruptedException {
    Path maven = Files.writeString(checkout.resolve("mvnw"), "#!/bin/sh\n" + mavenScript + "\n");
    assertThat(maven.toFile().setExecutable(true)).isTrue();
    Process process =
        new ProcessBuilder("bash", "genlock")
            .directory(checkout.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(process.waitFor()).isNotZero();
  }
}
