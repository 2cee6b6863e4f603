package dev.genlock.protocol.serving;

import static dev.genlock.protocol.serving.FrameTemplate.FIELD;
import static dev.genlock.protocol.serving.FrameTemplate.NO_STRINGS;
import static dev.genlock.protocol.serving.FrameTemplate.TEXT_FIELD;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.protocol.serving.ClientRequest.Write;
import dev.genlock.protocol.serving.ClientRequest.WriteKind;
import dev.genlock.protocol.serving.ClientRequest.Writer;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.protocol.transport.MessageCodec;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes client messages with the same results as {@link MessageCodec}. The frequent
 * ones (streamed writes, pings, and their replies) use a {@link FrameTemplate}, because the general
 * codec's cache misses delay the reads on the same loop. See journal/write-path.md.
 */
public final class ClientFrames {
  private static final FrameTemplate PING =
      new FrameTemplate(new ClientRequest(FIELD, new ClientRequest.Ping()));
  private static final FrameTemplate PONG =
      new FrameTemplate(new ClientReply(FIELD, new ClientReply.Pong(FIELD, FIELD, FIELD)));
  private static final FrameTemplate DONE =
      new FrameTemplate(new ClientReply(FIELD, new ClientReply.Done()));
  private static final FrameTemplate PUSH = createWriteTemplate(WriteKind.PUSH, null);
  private static final FrameTemplate SESSION =
      createWriteTemplate(WriteKind.SESSION, new Writer(TEXT_FIELD, FIELD));

  private ClientFrames() {}

  public static byte[] encodeRequest(ClientRequest request) {
    byte[] frame = null;
    if (request.body() instanceof Write write) {
      frame = tryEncodeWrite(request.requestId(), write);
    } else if (request.body() instanceof ClientRequest.Ping) {
      frame = PING.tryEncodeFrame(NO_STRINGS, request.requestId());
    }
    return frame != null ? frame : MessageCodec.encodeFrame(request);
  }

  public static byte[] encodeReply(ClientReply reply) {
    byte[] frame = null;
    if (reply.body() instanceof ClientReply.Done) {
      frame = DONE.tryEncodeFrame(NO_STRINGS, reply.requestId());
    } else if (reply.body() instanceof ClientReply.Pong pong) {
      frame =
          PONG.tryEncodeFrame(
              NO_STRINGS,
              reply.requestId(),
              pong.epoch(),
              pong.updateEpoch(),
              pong.clusterTimeMicros());
    }
    return frame != null ? frame : MessageCodec.encodeFrame(reply);
  }

  /** Has the limits and checks of {@link MessageCodec#decodeRequest}. */
  public static ClientRequest decodeRequest(byte[] buffer, int offset, int length) {
    ClientRequest write = tryDecodeWrite(buffer, offset, offset + length);
    if (write != null) {
      return write;
    }
    FrameTemplate.Match ping = PING.matchFrame(buffer, offset, offset + length);
    return ping != null
        ? new ClientRequest(ping.fields()[0], new ClientRequest.Ping())
        : MessageCodec.decodeRequest(
            FrameType.MESSAGE, buffer, offset, length, ClientRequest.class);
  }

  public static ClientReply decodeReply(byte[] buffer, int offset, int length) {
    FrameTemplate.Match done = DONE.matchFrame(buffer, offset, offset + length);
    if (done != null) {
      return new ClientReply(done.fields()[0], new ClientReply.Done());
    }
    FrameTemplate.Match pong = PONG.matchFrame(buffer, offset, offset + length);
    if (pong != null) {
      long[] fields = pong.fields();
      return new ClientReply(fields[0], new ClientReply.Pong(fields[1], fields[2], fields[3]));
    }
    return MessageCodec.decodeFrame(buffer, offset, length, ClientReply.class);
  }

  private static FrameTemplate createWriteTemplate(WriteKind kind, @Nullable Writer writer) {
    return new FrameTemplate(
        new ClientRequest(
            FIELD, new Write(FIELD, FIELD, kind, writer, TEXT_FIELD.getBytes(UTF_8))));
  }

  private static byte @Nullable [] tryEncodeWrite(long requestId, Write write) {
    byte[] rows = write.rows();
    Writer writer = write.writer();
    if (write.kind() == WriteKind.PUSH && writer == null) {
      return PUSH.tryEncodeFrame(
          new byte[][] {rows}, requestId, write.shardId(), write.epoch(), rows.length);
    }
    if (write.kind() == WriteKind.SESSION && writer != null) {
      byte[] name = writer.name().getBytes(UTF_8);
      long[] fields = {
        requestId, write.shardId(), write.epoch(), name.length, writer.token(), rows.length
      };
      return SESSION.tryEncodeFrame(new byte[][] {name, rows}, fields);
    }
    return null;
  }

  private static @Nullable ClientRequest tryDecodeWrite(byte[] buffer, int offset, int end) {
    Writer writer = null;
    FrameTemplate.Match match = PUSH.matchFrame(buffer, offset, end);
    if (match == null) {
      match = SESSION.matchFrame(buffer, offset, end);
      if (match == null) {
        return null;
      }
      writer = new Writer(new String(match.strings()[0], UTF_8), match.fields()[4]);
    }
    long[] fields = match.fields();
    // The general codec reports a shard id that is out of range, and a name that is not UTF-8.
    if (fields[1] > Integer.MAX_VALUE || (writer != null && writer.name().indexOf('\uFFFD') >= 0)) {
      return null;
    }
    WriteKind kind = writer == null ? WriteKind.PUSH : WriteKind.SESSION;
    byte[] rows = match.strings()[match.strings().length - 1];
    return new ClientRequest(fields[0], new Write((int) fields[1], fields[2], kind, writer, rows));
  }
}
