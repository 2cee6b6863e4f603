package dev.genlock.simulator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.serving.ClientFrames;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.store.replication.PeerFrames;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Describes frames for traces. */
final class FrameFormatter {
  private static final int MAX_LENGTH = 600;

  /** The identity hash of an array would make two traces of one seed differ. */
  private static final Pattern ARRAY_IDENTITY = Pattern.compile("\\[B@\\p{XDigit}+");

  private FrameFormatter() {}

  static String formatFrame(byte[] frame) {
    String text =
        switch (frame[0]) {
          case FrameType.MESSAGE ->
              MessageCodec.decodeFrame(frame, 0, frame.length, JsonNode.class).toString();
          case FrameType.REPLICATION -> PeerFrames.formatFrame(frame);
          case FrameType.READ_REQUEST ->
              "ReadRequest id=%d epoch=%d"
                  .formatted(
                      LittleEndian.getInt(frame, ReadFrames.REQUEST_ID_OFFSET),
                      LittleEndian.getLong(frame, ReadFrames.REQUEST_EPOCH_OFFSET));
          case FrameType.READ_REPLY -> formatReadReply(frame);
          case FrameType.WRITE_REQUEST,
              FrameType.PING,
              FrameType.RESOLVE_ROUTES,
              FrameType.RELEASE_ROUTES ->
              ClientFrames.decodeRequest(frame, 0, frame.length).toString();
          case FrameType.WRITE_REPLY,
              FrameType.PONG,
              FrameType.ROUTES,
              FrameType.ROUTE_UPDATE,
              FrameType.DONE ->
              ClientFrames.decodeReply(frame, 0, frame.length).toString();
          case FrameType.REGISTRY_CLOCK -> "Clock";
          default -> "frame of type " + frame[0];
        };
    text = ARRAY_IDENTITY.matcher(text).replaceAll("bytes");
    return text.length() <= MAX_LENGTH || frame[0] == FrameType.REPLICATION
        ? text
        : text.substring(0, MAX_LENGTH) + "...";
  }

  private static String formatReadReply(byte[] frame) {
    byte status = frame[ReadFrames.REPLY_STATUS_OFFSET];
    return "ReadReply id=%d status=%s epoch=%d leaseMicros=%d clusterTimeMicros=%d"
        .formatted(
            LittleEndian.getInt(frame, ReadFrames.REQUEST_ID_OFFSET),
            status == ReadFrames.STATUS_OK ? "OK" : ErrorCode.fromWireNumber(status),
            LittleEndian.getLong(frame, ReadFrames.REPLY_EPOCH_OFFSET),
            LittleEndian.getInt(frame, ReadFrames.REPLY_LEASE_OFFSET),
            LittleEndian.getLong(frame, ReadFrames.REPLY_CLUSTER_TIME_OFFSET));
  }
}
