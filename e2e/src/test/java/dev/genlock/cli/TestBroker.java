package dev.genlock.cli;

import java.io.IOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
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
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Time;

/** A real Kafka broker and controller in the test's process, on loopback. */
final class TestBroker implements AutoCloseable {
  private final Properties properties = new Properties();
  private final String address;
  private KafkaRaftServer server;

  TestBroker(Path directory) throws IOException {
    address = "127.0.0.1:" + findFreePort();
    String controllerAddress = "127.0.0.1:" + findFreePort();
    properties.put("process.roles", "broker,controller");
    properties.put("node.id", "1");
    properties.put("listeners", "PLAINTEXT://" + address + ",CONTROLLER://" + controllerAddress);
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
    StorageTool.execute(
        new String[] {"format", "--cluster-id=" + Uuid.randomUuid(), "--config=" + file},
        System.out);
    startServer();
  }

  static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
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
