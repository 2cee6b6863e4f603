package dev.genlock.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.WriteResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WritePartTest {
  @ParameterizedTest
  @CsvSource({"5,6,0,0", "0,6,5,0", "5,6,5,5", "5,2,0,4"})
  void eventThatAnyGroupingServesIsNotSuperseded(
      long firstSupersededCount,
      long secondRowCount,
      long secondSupersededCount,
      long expectedCount) {
    CompletableFuture<WriteResult> result = new CompletableFuture<>();

    WritePart.completeAfter(
        List.of(
            CompletableFuture.completedFuture(new WriteResult(6, firstSupersededCount)),
            CompletableFuture.completedFuture(
                new WriteResult(secondRowCount, secondSupersededCount))),
        result);

    assertThat(result).isCompletedWithValue(new WriteResult(6, expectedCount));
  }
}
