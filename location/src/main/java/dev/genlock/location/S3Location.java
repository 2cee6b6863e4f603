package dev.genlock.location;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.location.FileEntry.Kind;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * An object or a key prefix in S3.
 *
 * @param key without a trailing slash, and empty for the bucket itself
 */
public record S3Location(String bucket, String key) implements DataLocation {
  /** S3 copies at most 5 GB in one request. */
  private static final long MAX_COPY_BYTES = 5_000_000_000L;

  static S3Location parseBucketAndKey(String text) {
    String[] parts = text.split("/", 2);
    if (!parts[0].matches("[\\w.-]+")) {
      throw invalidArgument("s3://%s has no valid bucket name".formatted(text));
    }
    return new S3Location(parts[0], parts.length == 1 ? "" : parts[1].replaceFirst("/+$", ""));
  }

  @Override
  public S3Location resolve(String relativePath) {
    return new S3Location(bucket, getPrefix() + relativePath);
  }

  @Override
  public @Nullable S3Location getParent() {
    return key.isEmpty()
        ? null
        : new S3Location(bucket, key.substring(0, Math.max(0, key.lastIndexOf('/'))));
  }

  @Override
  public String getName() {
    return key.substring(key.lastIndexOf('/') + 1);
  }

  @Override
  public DataLocation getRoot() {
    return new S3Location(bucket, "");
  }

  @Override
  public List<String> listNames() {
    return key.isEmpty() ? List.of() : List.of(key.split("/", -1));
  }

  @Override
  public DataLocation toAbsolute() {
    return this;
  }

  @Override
  public DataLocation resolveLinks() {
    return this;
  }

  /** An empty object with the name of a directory only marks that directory. */
  @Override
  public @Nullable FileEntry findEntry() throws IOException {
    if (!key.isEmpty()) {
      try {
        HeadObjectResponse head = readHead();
        if (head.contentLength() > 0 || findFirstObject() == null) {
          return new FileEntry(
              this, Kind.FILE, head.contentLength(), head.lastModified(), head.eTag());
        }
      } catch (NoSuchFileException e) {
        // The name may still be that of a directory.
      } catch (AccessDeniedException e) {
        // S3 also answers so for a missing key, if the credentials may list only some prefixes.
        if (findFirstObject() == null && hasObject()) {
          throw e;
        }
      }
    }
    S3Object first = findFirstObject();
    if (first != null && first.key().equals(getPrefix())) {
      return new FileEntry(this, Kind.DIRECTORY, 0, first.lastModified(), "");
    }
    return first != null || key.isEmpty() ? createDirectoryEntry(key) : null;
  }

  HeadObjectResponse readHead() throws IOException {
    return call(client -> client.headObject(request -> request.bucket(bucket).key(key)));
  }

  private boolean hasObject() throws IOException {
    return call(client -> client.listObjectsV2(startListing().prefix(key).maxKeys(1).build()))
        .contents()
        .stream()
        .anyMatch(object -> object.key().equals(key));
  }

  private @Nullable S3Object findFirstObject() throws IOException {
    return call(client -> client.listObjectsV2(startListing().maxKeys(1).build()))
        .contents()
        .stream()
        .findFirst()
        .orElse(null);
  }

  @Override
  public List<FileEntry> listChildren() throws IOException {
    return listEntries(startListing().delimiter("/").build());
  }

  @Override
  public List<FileEntry> listFiles() throws IOException {
    return listEntries(startListing().build());
  }

  private ListObjectsV2Request.Builder startListing() {
    return ListObjectsV2Request.builder().bucket(bucket).prefix(getPrefix());
  }

  private List<FileEntry> listEntries(ListObjectsV2Request request) throws IOException {
    List<FileEntry> entries = new ArrayList<>();
    for (ListObjectsV2Response page :
        call(client -> client.listObjectsV2Paginator(request).stream().toList())) {
      for (S3Object object : page.contents()) {
        // Consoles and Hadoop mark a directory with an object whose key ends with a slash.
        if (!object.key().endsWith("/")) {
          entries.add(
              new FileEntry(
                  new S3Location(bucket, object.key()),
                  Kind.FILE,
                  object.size(),
                  object.lastModified(),
                  object.eTag()));
        }
      }
      for (CommonPrefix child : page.commonPrefixes()) {
        if (child.prefix().equals("/")) {
          throw new IOException(this + " has keys that start with a slash, which no path can name");
        }
        entries.add(createDirectoryEntry(child.prefix().substring(0, child.prefix().length() - 1)));
      }
    }
    entries.sort(Comparator.comparing(entry -> entry.location().toString()));
    return entries;
  }

  private FileEntry createDirectoryEntry(String directoryKey) {
    return new FileEntry(
        new S3Location(bucket, directoryKey), Kind.DIRECTORY, 0, Instant.EPOCH, "");
  }

  @Override
  public InputStream openInput(long offset) throws IOException {
    ResponseInputStream<GetObjectResponse> body =
        call(
            client ->
                client.getObject(
                    createGetRequest().toBuilder()
                        .range(offset == 0 ? null : "bytes=" + offset + "-")
                        .build()));
    return new FilterInputStream(body) {
      // A plain close would download the rest, to keep the connection.
      @Override
      public void close() {
        body.abort();
      }
    };
  }

  @Override
  public byte[] readBytes() throws IOException {
    return call(client -> client.getObjectAsBytes(createGetRequest()).asByteArrayUnsafe());
  }

  @Override
  public LocalFile fetchLocalFile() throws IOException {
    LocalFile copy = LocalFile.createTemporary("download");
    try {
      call(client -> client.getObject(createGetRequest(), ResponseTransformer.toFile(copy.path())));
      return copy;
    } catch (IOException | RuntimeException e) {
      copy.close();
      throw e;
    }
  }

  private GetObjectRequest createGetRequest() {
    return GetObjectRequest.builder().bucket(bucket).key(key).build();
  }

  @Override
  public void writeFile(FileProducer producer) throws IOException {
    new S3Upload(this, /* isExclusive= */ false).uploadFile(producer);
  }

  @Override
  public boolean createFile(FileProducer producer) throws IOException {
    return new S3Upload(this, /* isExclusive= */ true).uploadFile(producer);
  }

  @Override
  public void writeBytes(byte[] content) throws IOException {
    new S3Upload(this, /* isExclusive= */ false).uploadBytes(content);
  }

  @Override
  public boolean createBytes(byte[] content) throws IOException {
    return new S3Upload(this, /* isExclusive= */ true).uploadBytes(content);
  }

  /** A reservation would be useless, because some servers ignore If-Match for a deleted object. */
  @Override
  public void reserveFile() {}

  @Override
  public void fillFile(byte[] content) throws IOException {
    writeBytes(content);
  }

  @Override
  public void copyFrom(DataLocation original) throws IOException {
    if (original instanceof S3Location source
        && source.readHead().contentLength() <= MAX_COPY_BYTES) {
      call(
          client ->
              client.copyObject(
                  request ->
                      request
                          .sourceBucket(source.bucket)
                          .sourceKey(source.key)
                          .destinationBucket(bucket)
                          .destinationKey(key)));
    } else {
      DataLocation.super.copyFrom(original);
    }
  }

  @Override
  public void deleteFile() throws IOException {
    call(client -> client.deleteObject(request -> request.bucket(bucket).key(key)));
  }

  @Override
  public void deleteDirectory() throws IOException {
    for (FileEntry file : listFiles()) {
      file.location().deleteFile();
    }
  }

  private String getPrefix() {
    return key.isEmpty() ? "" : key + "/";
  }

  private <T> T call(Function<S3Client, T> request) throws IOException {
    return S3Requests.sendRequest(this, request);
  }

  @Override
  public String toString() {
    return "s3://" + bucket + (key.isEmpty() ? "" : "/" + key);
  }
}
