package dev.genlock.protocol.serving;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.row.FeatureStatus;
import dev.genlock.protocol.codec.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * The encoding of logged reads, in messages and in the history's files. Encoded reads can be
 * concatenated. {@link MessageCodec} cost several times as much; see journal/feature-logs.md.
 *
 * <pre>
 * read:   text requestId or empty, i64 time, i64 duration, i64 epoch, list of view, list of text, list of vector
 * view:   i32 bindingIndex, i32 generation, i32 tag, text features
 * vector: (bytes key, u8 status, bytes row) for each view, bytes for each request field
 * </pre>
 *
 * Lists, text and bytes start with an i32 length. Numbers are big-endian.
 */
public final class LoggedReadCodec {
  private static final FeatureStatus[] STATUSES = FeatureStatus.values();

  private LoggedReadCodec() {}

  public static byte[] encodeReads(List<LoggedRead> reads) {
    ByteBuf output = Unpooled.buffer(2048);
    for (LoggedRead read : reads) {
      writeText(output, Objects.requireNonNullElse(read.requestId(), ""));
      output.writeLong(read.timeMicros()).writeLong(read.durationMicros()).writeLong(read.epoch());
      output.writeInt(read.views().size());
      for (LoggedRead.View view : read.views()) {
        writeText(
            output.writeInt(view.bindingIndex()).writeInt(view.generation()).writeInt(view.tag()),
            view.features());
      }
      output.writeInt(read.requestFields().size());
      read.requestFields().forEach(name -> writeText(output, name));
      output.writeInt(read.vectors().size());
      for (LoggedRead.Vector vector : read.vectors()) {
        for (LoggedRead.Row row : vector.rows()) {
          writeBytes(output, row.key());
          writeBytes(output.writeByte(row.status().ordinal()), row.bytes());
        }
        vector.requestValues().forEach(value -> writeBytes(output, value));
      }
    }
    return ByteBufUtil.getBytes(output);
  }

  /**
   * Decodes the read at the position of {@code input}. Throws a RuntimeException if it is
   * malformed.
   */
  public static LoggedRead decodeRead(ByteBuffer input) {
    String requestId = readText(input);
    long timeMicros = input.getLong();
    long durationMicros = input.getLong();
    long epoch = input.getLong();
    List<LoggedRead.View> views =
        createList(
            RouteFrames.readLength(input),
            () ->
                new LoggedRead.View(
                    input.getInt(), input.getInt(), input.getInt(), readText(input)));
    List<String> fields = createList(RouteFrames.readLength(input), () -> readText(input));
    List<LoggedRead.Vector> vectors =
        createList(
            RouteFrames.readLength(input),
            () ->
                new LoggedRead.Vector(
                    createList(
                        views.size(),
                        () ->
                            new LoggedRead.Row(
                                readBytes(input), STATUSES[input.get()], readBytes(input))),
                    createList(fields.size(), () -> readBytes(input))));
    return new LoggedRead(
        requestId.isEmpty() ? null : requestId,
        timeMicros,
        durationMicros,
        epoch,
        views,
        fields,
        vectors);
  }

  private static <T> List<T> createList(int count, Supplier<T> readElement) {
    List<T> elements = new ArrayList<>(count);
    while (elements.size() < count) {
      elements.add(readElement.get());
    }
    return elements;
  }

  private static void writeText(ByteBuf output, String text) {
    writeBytes(output, text.getBytes(UTF_8));
  }

  private static void writeBytes(ByteBuf output, byte[] bytes) {
    output.writeInt(bytes.length).writeBytes(bytes);
  }

  private static String readText(ByteBuffer input) {
    return new String(readBytes(input), UTF_8);
  }

  private static byte[] readBytes(ByteBuffer input) {
    byte[] bytes = new byte[RouteFrames.readLength(input)];
    input.get(bytes);
    return bytes;
  }
}
