package dev.genlock.protocol.serving;

import dev.genlock.core.record.Copyable;
import dev.genlock.core.row.FeatureStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one read returned, as its client reports it for the feature log.
 *
 * @param timeMicros the cluster time at which the read ended, which is {@code request.time}
 * @param requestFields the names of each vector's {@code requestValues}
 */
@Copyable
public record LoggedRead(
    @Nullable String requestId,
    long timeMicros,
    long durationMicros,
    long epoch,
    List<View> views,
    List<String> requestFields,
    List<Vector> vectors)
    implements LoggedReadBuilder.With {
  public static final int MAX_REQUEST_ID_LENGTH = 256;

  /**
   * The generation of one binding that was read.
   *
   * @param bindingIndex among the manifest's views, which its request views follow
   * @param tag identifies the generation's fingerprint
   * @param features a hexadecimal bit set of those of the generation that were read
   */
  public record View(int bindingIndex, int generation, int tag, String features) {}

  /** Has one row for each of the read's views. */
  public record Vector(List<Row> rows, List<byte[]> requestValues) {}

  /**
   * @param key empty for a request view
   * @param bytes empty if there is no row. That of a stored view has only the features that were
   *     read.
   */
  public record Row(byte[] key, FeatureStatus status, byte[] bytes) {}
}
