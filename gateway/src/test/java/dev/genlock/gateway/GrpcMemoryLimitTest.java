package dev.genlock.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.linecorp.armeria.client.grpc.GrpcClients;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.grpc.GrpcService;
import dev.genlock.gateway.grpc.GrpcMemoryLimit;
import dev.genlock.gateway.http.ErrorReplies;
import dev.genlock.gateway.http.MemoryBudget;
import dev.genlock.gateway.v1.DescribeReaderRequest;
import dev.genlock.gateway.v1.DescribeReaderResponse;
import dev.genlock.gateway.v1.FeatureServiceGrpc;
import io.grpc.Codec;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class GrpcMemoryLimitTest {
  private static final int BUDGET_BYTES = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(BUDGET_BYTES, BUDGET_BYTES);
  private final AtomicInteger parsedCount = new AtomicInteger();
  private final Server server =
      Server.builder()
          .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
          .errorHandler(new ErrorReplies())
          .service(
              GrpcService.builder().addService(new CountingService()).build(),
              service -> service.decorate(new GrpcMemoryLimit(budget)))
          .build();

  @BeforeEach
  void startServer() {
    server.start().join();
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageThatCannotFitIsRefusedBeforeItIsParsed(boolean compressed) {
    assertRefused(100_000, compressed, Status.Code.RESOURCE_EXHAUSTED, "LIMIT_EXCEEDED");

    sendMessage(10_000, compressed);
    assertThat(parsedCount).hasValue(1);
  }

  @Test
  void callIsRefusedWhileTheBudgetIsInUseAndReturnsItsShare() {
    MemoryBudget.Reservation other = budget.createReservation();
    other.growTo(BUDGET_BYTES);
    assertRefused(10, false, Status.Code.UNAVAILABLE, "OVERLOADED");
    other.release();

    sendMessage(10, false);
    await().ignoreExceptions().untilAsserted(() -> other.growTo(BUDGET_BYTES));
  }

  private void assertRefused(int size, boolean compressed, Status.Code status, String errorCode) {
    assertThatThrownBy(() -> sendMessage(size, compressed))
        .isInstanceOfSatisfying(
            StatusRuntimeException.class,
            e -> {
              assertThat(e.getStatus().getCode()).isEqualTo(status);
              assertThat(
                      e.getTrailers()
                          .get(
                              Metadata.Key.of(
                                  "genlock-error-code", Metadata.ASCII_STRING_MARSHALLER)))
                  .isEqualTo(errorCode);
            });
    assertThat(parsedCount).hasValue(0);
  }

  private void sendMessage(int size, boolean compressed) {
    var _ =
        GrpcClients.builder("http://127.0.0.1:" + server.activeLocalPort())
            .compressor(compressed ? new Codec.Gzip() : Codec.Identity.NONE)
            .build(FeatureServiceGrpc.FeatureServiceBlockingStub.class)
            .describeReader(
                DescribeReaderRequest.newBuilder().setManifestJson("x".repeat(size)).build());
  }

  private final class CountingService extends FeatureServiceGrpc.FeatureServiceImplBase {
    @Override
    public void describeReader(
        DescribeReaderRequest request, StreamObserver<DescribeReaderResponse> observer) {
      parsedCount.incrementAndGet();
      observer.onNext(DescribeReaderResponse.getDefaultInstance());
      observer.onCompleted();
    }
  }
}
