package dev.genlock.protocol.serving;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.serving.ClientRequest.Write;
import dev.genlock.protocol.serving.ClientRequest.WriteKind;
import dev.genlock.protocol.serving.ClientRequest.Writer;
import dev.genlock.protocol.transport.FrameType;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.BitSet;

/**
 * The layout of writes and of their replies. All numbers are little-endian.
 *
 * <pre>
 * request: u8 type, i64 requestId, i32 shardId, i64 epoch, i64 correctionEpoch, u8 kind,
 *          u8 sharesQueue, i32 writerNameLength, [writerName, i64 writerToken], rows
 * reply:   u8 type, i64 requestId, i32 roundDelayMicros, i32 roundIntervalMicros, supersededRows
 * </pre>
 *
 * <p>A {@code writerNameLength} of -1 means that the write has no writer. The rows fill the rest of
 * the frame, and so does the bitmap {@code supersededRows}. A refusal is a {@link
 * ClientReply.Failure} in a frame of its own type.
 */
final class WriteFrames {
  private static final int REQUEST_FIELD_BYTES = 26;
  private static final int NO_WRITER = -1;

  private WriteFrames() {}

  @SuppressWarnings("ByteBufferBackingArray") // The frame fills its own array.
  static byte[] encodeRequest(long requestId, Write write) {
    Writer writer = write.writer();
    byte[] name = writer == null ? new byte[0] : writer.name().getBytes(UTF_8);
    int writerBytes = writer == null ? 0 : name.length + Long.BYTES;
    ByteBuffer frame =
        ClientFrames.startFrame(
                FrameType.WRITE_REQUEST,
                requestId,
                REQUEST_FIELD_BYTES + writerBytes + write.rows().length)
            .putInt(write.shardId())
            .putLong(write.epoch())
            .putLong(write.correctionEpoch())
            .put((byte) write.kind().getWireNumber())
            .put((byte) (write.sharesQueue() ? 1 : 0));
    if (writer == null) {
      frame.putInt(NO_WRITER);
    } else {
      frame.putInt(name.length).put(name).putLong(writer.token());
    }
    return frame.put(write.rows()).array();
  }

  /** Reads the fields after the request id. */
  static Write decodeRequest(ByteBuffer frame) {
    int shardId = frame.getInt();
    long epoch = frame.getLong();
    long correctionEpoch = frame.getLong();
    WriteKind kind = WriteKind.fromWireNumber(frame.get());
    boolean sharesQueue = frame.get() != 0;
    int nameLength = frame.getInt();
    Writer writer =
        nameLength == NO_WRITER ? null : new Writer(decodeName(frame, nameLength), frame.getLong());
    byte[] rows = new byte[frame.remaining()];
    frame.get(rows);
    return new Write(shardId, epoch, correctionEpoch, kind, writer, sharesQueue, rows);
  }

  static byte[] encodeReply(long requestId, ClientReply.Written written) {
    byte[] bitmap = written.supersededRows().toByteArray();
    return ClientFrames.startFrame(
            FrameType.WRITE_REPLY, requestId, 2 * Integer.BYTES + bitmap.length)
        .putInt(written.nextRound().delayMicros())
        .putInt(written.nextRound().intervalMicros())
        .put(bitmap)
        .array();
  }

  /** Reads the fields after the request id. */
  static ClientReply.Written decodeReply(ByteBuffer frame) {
    ClientReply.NextRound nextRound = new ClientReply.NextRound(frame.getInt(), frame.getInt());
    BitSet supersededRows = BitSet.valueOf(frame);
    frame.position(frame.limit());
    return new ClientReply.Written(supersededRows, nextRound);
  }

  private static String decodeName(ByteBuffer frame, int length) {
    if (length < 0 || length > frame.remaining()) {
      throw GenlockException.invalidArgument(
          "writerNameLength is %d, but %d bytes follow".formatted(length, frame.remaining()));
    }
    ByteBuffer name = frame.slice(frame.position(), length);
    frame.position(frame.position() + length);
    try {
      return UTF_8.newDecoder().decode(name).toString();
    } catch (CharacterCodingException e) {
      throw GenlockException.invalidArgument("writerName is not valid UTF-8");
    }
  }
}
