package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.protocol.serving.ClientRequest;
import org.junit.jupiter.api.Test;

class UnknownWriterTest extends SourceClusterFixture {
  /** A restored catalog does not know the writers that were first opened after its backup. */
  @Test
  void tokenOfAnUnknownWriterIsFenced() {
    startCluster(3);
    SourceGeneration source = cluster.getImage().sources().get(1);
    RowBlockWriter block = new RowBlockWriter();
    new SourceRowEncoder(source.definition())
        .appendTo(block, source.id(), createRows(0, 1, "x").getFirst(), 0);

    assertThatThrownBy(
            () ->
                awaitResult(
                    client.writeBlockAsync(
                        source.keyspaceId(),
                        block.toByteArray(),
                        ClientRequest.WriteKind.SESSION,
                        new ClientRequest.Writer("stream", 1))))
        .cause()
        .isInstanceOfSatisfying(
            GenlockException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.WRITER_FENCED));
  }
}
