package dev.genlock.location;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The S3 client of this process, which the AWS SDK configures from its usual sources. */
final class S3Requests {
  private static @Nullable S3Client client;

  private S3Requests() {}

  /** Runs {@code request}, and translates its failure into that of a local file system. */
  static <T> T sendRequest(S3Location location, Function<S3Client, T> request) throws IOException {
    try {
      return request.apply(getClient());
    } catch (NoSuchBucketException e) {
      throw new IOException(location + ": the bucket does not exist", e);
    } catch (S3Exception e) {
      throw switch (e.statusCode()) {
        case 403 -> new AccessDeniedException(location.toString(), null, e.getMessage());
        case 404 -> new NoSuchFileException(location.toString());
        case 412 -> new FileAlreadyExistsException(location.toString());
        default -> new IOException(location + ": " + e.getMessage(), e);
      };
    } catch (SdkException e) {
      throw new IOException(location + ": " + e.getMessage(), e);
    }
  }

  private static synchronized S3Client getClient() {
    if (client == null) {
      client = S3Client.builder().crossRegionAccessEnabled(true).build();
      // Other servers than Amazon's rarely have a DNS name for each bucket.
      if (client.serviceClientConfiguration().endpointOverride().isPresent()) {
        client.close();
        client = S3Client.builder().forcePathStyle(true).build();
      }
    }
    return client;
  }
}
