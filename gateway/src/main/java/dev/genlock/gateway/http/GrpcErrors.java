package dev.genlock.gateway.http;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;

/** Renders a failure as a gRPC status, with its error code in a trailer. */
public final class GrpcErrors {
  private static final Metadata.Key<String> ERROR_CODE =
      Metadata.Key.of("genlock-error-code", Metadata.ASCII_STRING_MARSHALLER);

  private GrpcErrors() {}

  /** Returns the failure of a call whose method ran. */
  public static StatusRuntimeException createException(ErrorCode code, String message) {
    Metadata trailers = new Metadata();
    trailers.put(ERROR_CODE, code.name());
    return getStatus(code).withDescription(message).asRuntimeException(trailers);
  }

  /** Returns the response to a call that is refused before its method runs. */
  static HttpResponse createRejection(MediaType contentType, GenlockException failure) {
    return HttpResponse.of(
        ResponseHeaders.builder(HttpStatus.OK)
            .contentType(contentType)
            .addInt("grpc-status", getStatus(failure.getCode()).getCode().value())
            .add("grpc-message", failure.getMessage().replaceAll("[^ -$&-~]", "?"))
            .add(ERROR_CODE.name(), failure.getCode().name())
            .endOfStream(true)
            .build());
  }

  private static Status getStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT -> Status.INVALID_ARGUMENT;
      case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
      case PERMISSION_DENIED -> Status.PERMISSION_DENIED;
      case NOT_FOUND -> Status.NOT_FOUND;
      case LIMIT_EXCEEDED -> Status.RESOURCE_EXHAUSTED;
      case INTERNAL -> Status.INTERNAL;
      case CLOCK_SKEW -> Status.UNAVAILABLE;
      default -> code.isRetryable() ? Status.UNAVAILABLE : Status.FAILED_PRECONDITION;
    };
  }
}
