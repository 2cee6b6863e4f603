package dev.genlock.protocol.serving;

import static dev.genlock.protocol.serving.FrameTemplate.FIELD;
import static dev.genlock.protocol.serving.FrameTemplate.NO_PAYLOAD;

import dev.genlock.protocol.serving.ClientRequest.Write;
import dev.genlock.protocol.serving.ClientRequest.WriteKind;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.protocol.transport.MessageCodec;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/**
 * Encodes and decodes client messages with the same results as {@link MessageCodec}. The frequent
 * ones (writes without a named writer, pings, and their replies) use a {@link FrameTemplate},
 * because the general codec's cache misses delay the reads on the same loop. See
 * journal/write-path.md.
 */
public final class ClientFrames {
  private static final FrameTemplate PING =
      new FrameTemplate(new ClientRequest(FIELD, new ClientRequest.Ping()));
  private static final FrameTemplate PONG =
      new FrameTemplate(new ClientReply(FIELD, new ClientReply.Pong(FIELD, FIELD, FIELD)));
  private static final FrameTemplate DONE =
      new FrameTemplate(new ClientReply(FIELD, new ClientReply.Done()));
  private static final Map<WriteKind, FrameTemplate> WRITES = new EnumMap<>(WriteKind.class);

  static {
    for (WriteKind kind : WriteKind.values()) {
      Write write = new Write(FIELD, FIELD, kind, null, FrameTemplate.createPayloadField());
      WRITES.put(kind, new FrameTemplate(new ClientRequest(FIELD, write)));
    }
  }

  private ClientFrames() {}

  public static byte[] encodeRequest(ClientRequest request) {
    byte[] frame = null;
    if (request.body() instanceof Write write && write.writer() == null) {
      frame =
          Objects.requireNonNull(WRITES.get(write.kind()))
              .tryEncodeFrame(
                  write.rows(),
                  request.requestId(),
                  write.shardId(),
                  write.epoch(),
                  write.rows().length);
    } else if (request.body() instanceof ClientRequest.Ping) {
      frame = PING.tryEncodeFrame(NO_PAYLOAD, request.requestId());
    }
    return frame != null ? frame : MessageCodec.encodeFrame(request);
  }

  public static byte[] encodeReply(ClientReply reply) {
    byte[] frame = null;
    if (reply.body() instanceof ClientReply.Done) {
      frame = DONE.tryEncodeFrame(NO_PAYLOAD, reply.requestId());
    } else if (reply.body() instanceof ClientReply.Pong pong) {
      frame =
          PONG.tryEncodeFrame(
              NO_PAYLOAD,
              reply.requestId(),
              pong.epoch(),
              pong.updateEpoch(),
              pong.clusterTimeMicros());
    }
    return frame != null ? frame : MessageCodec.encodeFrame(reply);
  }

  /** Has the limits and checks of {@link MessageCodec#decodeRequest}. */
  public static ClientRequest decodeRequest(byte[] buffer, int offset, int length) {
    for (Map.Entry<WriteKind, FrameTemplate> entry : WRITES.entrySet()) {
      FrameTemplate.Match write = entry.getValue().matchFrame(buffer, offset, offset + length);
      if (write != null && write.fields()[1] <= Integer.MAX_VALUE) {
        long[] fields = write.fields();
        return new ClientRequest(
            fields[0],
            new Write((int) fields[1], fields[2], entry.getKey(), null, write.payload()));
      }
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
}
