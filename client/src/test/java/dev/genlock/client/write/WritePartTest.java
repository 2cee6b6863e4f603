package dev.genlock.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.WriteResult;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WritePartTest {
  @ParameterizedTest
  @CsvSource({
    ",,",
    ", UNAVAILABLE, OUTCOME_UNKNOWN",
    "UNAVAILABLE, UNAVAILABLE, UNAVAILABLE",
    "UNAVAILABLE, OUTCOME_UNKNOWN, OUTCOME_UNKNOWN",
    "UNAVAILABLE, WRITER_FENCED, WRITER_FENCED"
  })
  void writeEndsAfterItsLastPartAndIsUnsentOnlyIfAllAre(
      ErrorCode firstCode, ErrorCode secondCode, ErrorCode expectedCode) {
    CompletableFuture<WriteResult> first = new CompletableFuture<>();
    CompletableFuture<WriteResult> second = new CompletableFuture<>();
    CompletableFuture<WriteResult> result = new CompletableFuture<>();
    WritePart.completeAfter(List.of(first, second), result);

    completePart(first, firstCode);
    assertThat(result).isNotDone();
    completePart(second, secondCode);

    ErrorCode code =
        result
            .handle((value, error) -> error == null ? null : ((GenlockException) error).getCode())
            .getNow(ErrorCode.INTERNAL);
    assertThat(code).isEqualTo(expectedCode);
  }

  private static void completePart(CompletableFuture<WriteResult> part, ErrorCode code) {
    if (code == null) {
      part.complete(new WriteResult(1, 0));
    } else {
      part.completeExceptionally(new GenlockException(code, "failed"));
    }
  }
}
