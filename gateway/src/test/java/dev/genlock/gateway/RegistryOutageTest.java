package dev.genlock.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RegistryOutageTest {
  @Test
  void writesContinueWithoutARegistryLeader(@TempDir Path directory) throws IOException {
    try (GatewayFixture gateway = new GatewayFixture(directory)) {
      gateway.applyDefinitions("orders");
      String path = "/v1/sources/orders/generations/1/rows";
      String body = "{'rows':[{'shop_id':7,'at':'2020-01-07','seconds':1}]}";
      gateway.post(path, body).expectSuccess();

      gateway.stopRegistry();

      assertThat(gateway.post(path, body).expectSuccess().path("row_count").asInt()).isOne();
    }
  }

  @Test
  void sessionWritesContinueWithoutARegistryLeader(@TempDir Path directory) throws IOException {
    try (GatewayFixture gateway = new GatewayFixture(directory)) {
      gateway.applyDefinitions("orders");
      String path = "/v1/sources/orders/generations/1/writers/job";
      long token = gateway.post(path + "/open", "{}").expectSuccess().path("token").asLong();
      String body =
          "{'token':%d,'rows':[{'shop_id':7,'at':'2020-01-07','seconds':1}]}".formatted(token);
      gateway.post(path + "/rows", body).expectSuccess();

      gateway.stopRegistry();

      assertThat(gateway.post(path + "/rows", body).expectSuccess().path("row_count").asInt())
          .isOne();
    }
  }
}
