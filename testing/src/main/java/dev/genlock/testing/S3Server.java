package dev.genlock.testing;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * A MinIO process on the loopback interface, one per JVM. The AWS SDK of this JVM uses it from the
 * first call of {@link #getInstance} on.
 */
public final class S3Server {
  private static final String ACCESS_KEY = "genlock-test";
  private static final String SECRET_KEY = "genlock-test-secret";
  private static final String REGION = "us-east-1";

  private static @Nullable S3Server instance;

  private final String endpoint;
  private final S3Client client;

  private S3Server() throws IOException {
    String address = "127.0.0.1:" + FreePorts.findPort();
    endpoint = "http://" + address;
    Path directory = Files.createTempDirectory("genlock-s3-");
    ProcessBuilder builder =
        new ProcessBuilder("minio", "server", "--address", address, directory + "/data")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("minio.log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                ACCESS_KEY,
                "MINIO_ROOT_PASSWORD",
                SECRET_KEY,
                "MINIO_BROWSER",
                "off",
                "MINIO_UPDATE",
                "off",
                "MINIO_CI_CD",
                "on",
                "HOME",
                directory.toString()));
    Process process = builder.start();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(process, directory)));
    System.setProperty("aws.endpointUrl", endpoint);
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty("aws.region", REGION);
    System.setProperty("aws.accessKeyId", ACCESS_KEY);
    System.setProperty("aws.secretAccessKey", SECRET_KEY);
    client = S3Client.builder().forcePathStyle(true).build();
    await()
        .atMost(Duration.ofMinutes(1))
        .failFast("MinIO has exited; see " + directory, () -> !process.isAlive())
        .ignoreExceptions()
        .untilAsserted(client::listBuckets);
  }

  /** Starts the server if needed. Skips the calling test if {@code minio} is not on the path. */
  public static synchronized S3Server getInstance() {
    if (instance == null) {
      assumeTrue(
          Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
              .anyMatch(directory -> Files.isExecutable(Path.of(directory, "minio"))),
          "minio is not installed");
      try {
        instance = new S3Server();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return instance;
  }

  /** Creates an empty bucket, and returns its URI, such as {@code s3://test-1234}. */
  public String createBucket() {
    String name = "test-" + UUID.randomUUID();
    client.createBucket(request -> request.bucket(name));
    return "s3://" + name;
  }

  private static void stopServer(Process process, Path directory) {
    process.destroyForcibly().onExit().join();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
