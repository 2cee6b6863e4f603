package dev.genlock.store.lease;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.control.RegistryPosition;

/**
 * Recognizes a registry that started from an older copy by its history, for a position without a
 * timeline. Release 0.3.0 saved such positions until {@code genlock cluster upgrade} had run.
 */
final class HistoryCheck {
  /** The evidence is among the newest entries, because a refused node adds none. */
  private static final int MAX_ENTRY_COUNT = 256;

  enum Result {
    PENDING,
    PASSED,
    FAILED
  }

  private final RegistryPosition position;
  private AdminRequest.GetHistory request = new AdminRequest.GetHistory(null, MAX_ENTRY_COUNT);
  private long firstRequestId;
  private long lastRequestId;

  /** Only the answers to requests from {@code firstRequestId} on count. */
  HistoryCheck(RegistryPosition position, long firstRequestId) {
    this.position = position;
    this.firstRequestId = firstRequestId;
  }

  static boolean isNeeded(RegistryPosition position) {
    return position.timelineId() == null && position.timeMicros() != 0;
  }

  NodeMessage.AdminCall createRequest(long requestId) {
    lastRequestId = requestId;
    return new NodeMessage.AdminCall(
        requestId, AdminCodec.encodeRequest(request, AdminOptions.DEFAULT));
  }

  Result evaluateReply(RegistryMessage.AdminResult result) {
    if (result.requestId() < firstRequestId || result.requestId() > lastRequestId) {
      return Result.PENDING;
    }
    try {
      return AdminCodec.decodeReply(request, result.reply()).hasReissuedEpoch(position)
          ? Result.FAILED
          : Result.PASSED;
    } catch (GenlockException e) {
      if (e.getCode().isRetryable()) {
        return Result.PENDING;
      } else if (e.getCode() == ErrorCode.LIMIT_EXCEEDED && request.limit() > 1) {
        request = new AdminRequest.GetHistory(null, request.limit() / 2);
        firstRequestId = lastRequestId + 1;
        return Result.PENDING;
      }
      throw e;
    }
  }
}
