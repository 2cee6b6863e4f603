package dev.genlock.location;

import dev.genlock.location.DataLocation.FileProducer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/** One write of an S3 object. A file of more than {@link #PART_BYTES} is sent in parts. */
final class S3Upload {
  static final long PART_BYTES = 64L << 20;
  private static final int MAX_PART_COUNT = 10_000;
  private static final String CONTENT_TYPE = "application/octet-stream";
  private static final String WRITE_ID_HEADER = "genlock-write-id";

  private final S3Location target;
  private final @Nullable String ifNoneMatch;
  private final String writeId = UUID.randomUUID().toString();

  S3Upload(S3Location target, boolean isExclusive) {
    this.target = target;
    this.ifNoneMatch = isExclusive ? "*" : null;
  }

  private interface Transfer {
    void run() throws IOException;
  }

  /** Returns false if the upload is exclusive and another one has created the object. */
  boolean uploadFile(FileProducer producer) throws IOException {
    try (LocalFile file = LocalFile.createTemporary("upload")) {
      producer.produceFile(file.path());
      return Files.size(file.path()) <= PART_BYTES
          ? runTransfer(() -> putObject(RequestBody.fromFile(file.path())))
          : runTransfer(() -> uploadParts(file.path()));
    }
  }

  /**
   * Like {@link #uploadFile}, but in one request and without a local file, so a killed process
   * leaves no copy of {@code content} behind.
   */
  boolean uploadBytes(byte[] content) throws IOException {
    return runTransfer(
        () ->
            putObject(
                RequestBody.fromContentProvider(
                    () -> new ByteArrayInputStream(content), content.length, CONTENT_TYPE)));
  }

  private boolean runTransfer(Transfer transfer) throws IOException {
    try {
      transfer.run();
      return true;
    } catch (FileAlreadyExistsException e) {
      // After a lost reply, the SDK's retry conflicts with this upload's own object.
      return writeId.equals(target.readHead().metadata().get(WRITE_ID_HEADER));
    }
  }

  private void putObject(RequestBody body) throws IOException {
    call(
        client ->
            client.putObject(
                request ->
                    request
                        .bucket(target.bucket())
                        .key(target.key())
                        .metadata(Map.of(WRITE_ID_HEADER, writeId))
                        .ifNoneMatch(ifNoneMatch)
                        .overrideConfiguration(this::configureConnection),
                body));
  }

  /**
   * Closes the connection after a put with {@code ifNoneMatch}. A server that refuses the put
   * before reading its body may drop the connection, which would fail the next request that takes
   * it from the pool.
   */
  private void configureConnection(AwsRequestOverrideConfiguration.Builder configuration) {
    if (ifNoneMatch != null) {
      configuration.putHeader("Connection", "close");
    }
  }

  private void uploadParts(Path file) throws IOException {
    String uploadId =
        call(client ->
                client.createMultipartUpload(
                    request ->
                        request
                            .bucket(target.bucket())
                            .key(target.key())
                            .metadata(Map.of(WRITE_ID_HEADER, writeId))
                            .checksumAlgorithm(ChecksumAlgorithm.CRC32)))
            .uploadId();
    try {
      long sizeBytes = Files.size(file);
      long partBytes = Math.max(PART_BYTES, Math.ceilDiv(sizeBytes, MAX_PART_COUNT));
      List<CompletedPart> parts = new ArrayList<>();
      for (long offset = 0; offset < sizeBytes; offset += partBytes) {
        RequestBody body = createBody(file, offset, Math.min(partBytes, sizeBytes - offset));
        parts.add(uploadPart(uploadId, parts.size() + 1, body));
      }
      call(
          client ->
              client.completeMultipartUpload(
                  request ->
                      request
                          .bucket(target.bucket())
                          .key(target.key())
                          .uploadId(uploadId)
                          .multipartUpload(upload -> upload.parts(parts))
                          .ifNoneMatch(ifNoneMatch)));
    } catch (IOException | RuntimeException e) {
      try {
        call(
            client ->
                client.abortMultipartUpload(
                    request ->
                        request.bucket(target.bucket()).key(target.key()).uploadId(uploadId)));
      } catch (IOException abortFailure) {
        e.addSuppressed(abortFailure);
      }
      throw e;
    }
  }

  private CompletedPart uploadPart(String uploadId, int partNumber, RequestBody body)
      throws IOException {
    UploadPartResponse response =
        call(
            client ->
                client.uploadPart(
                    request ->
                        request
                            .bucket(target.bucket())
                            .key(target.key())
                            .uploadId(uploadId)
                            .partNumber(partNumber)
                            .checksumAlgorithm(ChecksumAlgorithm.CRC32),
                    body));
    return CompletedPart.builder()
        .partNumber(partNumber)
        .eTag(response.eTag())
        .checksumCRC32(response.checksumCRC32())
        .build();
  }

  private static RequestBody createBody(Path file, long offset, long lengthBytes) {
    return RequestBody.fromContentProvider(
        () -> openRange(file, offset, lengthBytes), lengthBytes, CONTENT_TYPE);
  }

  private static InputStream openRange(Path file, long offset, long lengthBytes) {
    try {
      return BoundedInputStream.builder()
          .setInputStream(DataLocation.of(file).openInput(offset))
          .setMaxCount(lengthBytes)
          .get();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private <T> T call(Function<S3Client, T> request) throws IOException {
    return S3Requests.sendRequest(target, request);
  }
}
