package dev.genlock.registry.catalog.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.genlock.protocol.codec.MessageCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * A value that is kept for long and seldom read. It is held compressed, so it costs little memory
 * and a snapshot copies it without encoding it again.
 */
@SuppressWarnings("ArrayRecordComponent")
public record PackedValue(@JsonValue byte[] bytes) {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public PackedValue {}

  public static PackedValue pack(Object value) {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    try (OutputStream output = new DeflaterOutputStream(buffer)) {
      output.write(MessageCodec.encode(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new PackedValue(buffer.toByteArray());
  }

  public <T> T unpack(Class<T> type) {
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      return MessageCodec.decode(input.readAllBytes(), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
