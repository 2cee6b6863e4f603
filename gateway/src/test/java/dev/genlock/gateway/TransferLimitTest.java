package dev.genlock.gateway;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.linecorp.armeria.client.BlockingWebClient;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpRequestWriter;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.Server;
import dev.genlock.gateway.http.ErrorReplies;
import dev.genlock.gateway.http.TransferLimit;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TransferLimitTest {
  @Test
  void unfinishedBodyOfUnknownLengthCountsUntilItEnds() {
    AtomicLong receivedBytes = new AtomicLong();
    try (Server server =
        Server.builder()
            .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .requestTimeoutMillis(0)
            .errorHandler(new ErrorReplies())
            .decorator(new TransferLimit(1 << 20))
            .decorator(
                (delegate, context, request) -> {
                  HttpRequest observed =
                      request.peekData(data -> receivedBytes.addAndGet(data.length()));
                  context.updateRequest(observed);
                  return delegate.serve(context, observed);
                })
            .service(
                "/",
                (_, request) ->
                    HttpResponse.of(request.aggregate().thenApply(_ -> HttpResponse.of(200))))
            .build()) {
      server.start().join();
      WebClient client =
          WebClient.builder("http://127.0.0.1:" + server.activeLocalPort())
              .responseTimeoutMillis(0)
              .build();
      BlockingWebClient blocking = client.blocking();
      HttpRequestWriter upload = HttpRequest.streaming(HttpMethod.POST, "/");
      CompletableFuture<AggregatedHttpResponse> uploaded = client.execute(upload).aggregate();
      upload.write(HttpData.wrap(new byte[700 << 10]));
      await().until(() -> receivedBytes.get() == 700 << 10);
      byte[] body = new byte[500 << 10];

      AggregatedHttpResponse refusal =
          await().until(() -> blocking.post("/", body), reply -> reply.status().code() == 503);
      assertTrue(refusal.contentUtf8().contains("OVERLOADED"), refusal.contentUtf8());

      upload.close();
      assertEquals(200, uploaded.join().status().code());
      await().until(() -> blocking.post("/", body).status().code() == 200);
    }
  }
}
