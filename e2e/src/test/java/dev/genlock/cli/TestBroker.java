package dev.genlock.cli;

import dev.genlock.testing.FreePorts;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallbackHandler;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Time;
import org.jose4j.jwk.JsonWebKeySet;
import org.jose4j.jwk.RsaJsonWebKey;
import org.jose4j.jwk.RsaJwkGenerator;
import org.jose4j.jws.JsonWebSignature;
import org.jose4j.jwt.JwtClaims;
import org.jose4j.lang.JoseException;

/** A real Kafka broker and controller in the test's process, on loopback. */
final class TestBroker implements AutoCloseable {
  private final Properties properties = new Properties();
  private final String address;
  private final String secureAddress;
  private final Path certificate;
  private final RsaJsonWebKey tokenKey = createTokenKey();
  private KafkaRaftServer server;

  /** Starts a broker, with the topics in {@code directory/kafka} if that exists. */
  TestBroker(Path directory) throws IOException {
    address = "127.0.0.1:" + FreePorts.findPort();
    String controllerAddress = "127.0.0.1:" + FreePorts.findPort();
    properties.put("process.roles", "broker,controller");
    properties.put("node.id", "1");
    secureAddress = "127.0.0.1:" + FreePorts.findPort();
    certificate = directory.resolve("broker-credentials").resolve("ca.pem");
    properties.put(
        "listeners",
        "PLAINTEXT://%s,SASL_SSL://%s,CONTROLLER://%s"
            .formatted(address, secureAddress, controllerAddress));
    configureSecurity(directory);
    properties.put(
        "listener.security.protocol.map",
        "PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT");
    properties.put("controller.listener.names", "CONTROLLER");
    properties.put("controller.quorum.voters", "1@" + controllerAddress);
    properties.put("log.dirs", directory.resolve("kafka").toString());
    properties.put("offsets.topic.replication.factor", "1");
    properties.put("transaction.state.log.replication.factor", "1");
    properties.put("transaction.state.log.min.isr", "1");
    properties.put("transaction.state.log.num.partitions", "1");
    properties.put("log.cleaner.backoff.ms", "100");
    properties.put("log.cleaner.dedupe.buffer.size", "2097152");
    Path file = directory.resolve("broker.properties");
    try (Writer writer = Files.newBufferedWriter(file)) {
      properties.store(writer, null);
    }
    if (!Files.exists(directory.resolve("kafka"))) {
      StorageTool.execute(
          new String[] {"format", "--cluster-id=" + Uuid.randomUuid(), "--config=" + file},
          System.out);
    }
    startServer();
  }

  /** The second listener needs TLS, and a token that {@link #issueToken} signed. */
  private void configureSecurity(Path directory) throws IOException {
    Path credentials = certificate.getParent();
    CommandResult.runCommand("credentials", "create", credentials, "--host=127.0.0.1")
        .assertSuccess();
    properties.put("ssl.keystore.type", "PEM");
    properties.put("ssl.keystore.key", Files.readString(credentials.resolve("node/node.key")));
    properties.put(
        "ssl.keystore.certificate.chain", Files.readString(credentials.resolve("node/node.pem")));
    String keysUrl =
        Files.writeString(directory.resolve("jwks.json"), new JsonWebKeySet(tokenKey).toJson())
            .toUri()
            .toString();
    System.setProperty("org.apache.kafka.sasl.oauthbearer.allowed.urls", keysUrl);
    String prefix = "listener.name.sasl_ssl.oauthbearer.";
    properties.put("sasl.enabled.mechanisms", "OAUTHBEARER");
    properties.put("sasl.oauthbearer.jwks.endpoint.url", keysUrl);
    properties.put("sasl.oauthbearer.expected.audience", "kafka");
    properties.put("sasl.oauthbearer.expected.issuer", "test");
    properties.put(
        prefix + "sasl.jaas.config", OAuthBearerLoginModule.class.getName() + " required;");
    properties.put(
        prefix + "sasl.server.callback.handler.class",
        OAuthBearerValidatorCallbackHandler.class.getName());
  }

  private static RsaJsonWebKey createTokenKey() {
    try {
      RsaJsonWebKey key = RsaJwkGenerator.generateJwk(2048);
      key.setKeyId("test");
      return key;
    } catch (JoseException error) {
      throw new IllegalStateException(error);
    }
  }

  String issueToken(String audience) throws JoseException {
    JwtClaims claims = new JwtClaims();
    claims.setSubject("ingest");
    claims.setIssuer("test");
    claims.setAudience(audience);
    claims.setIssuedAtToNow();
    claims.setExpirationTimeMinutesInTheFuture(60);
    JsonWebSignature signature = new JsonWebSignature();
    signature.setPayload(claims.toJson());
    signature.setKey(tokenKey.getPrivateKey());
    signature.setKeyIdHeaderValue(tokenKey.getKeyId());
    signature.setAlgorithmHeaderValue("RS256");
    return signature.getCompactSerialization();
  }

  String getSecureAddress() {
    return secureAddress;
  }

  /** Returns the certificate of the broker's authority, whose directory has its credentials. */
  Path getCertificate() {
    return certificate;
  }

  String getAddress() {
    return address;
  }

  Admin createAdmin() {
    return Admin.create(Map.<String, Object>of("bootstrap.servers", address));
  }

  KafkaProducer<String, String> createProducer(Map<String, String> extraProperties) {
    Map<String, Object> values = new HashMap<>(extraProperties);
    values.put("bootstrap.servers", address);
    return new KafkaProducer<>(values, new StringSerializer(), new StringSerializer());
  }

  void startServer() {
    server = new KafkaRaftServer(KafkaConfig.fromProps(properties, false), Time.SYSTEM);
    server.startup();
  }

  void stopServer() {
    server.shutdown();
    server.awaitShutdown();
  }

  @Override
  public void close() {
    stopServer();
  }
}
