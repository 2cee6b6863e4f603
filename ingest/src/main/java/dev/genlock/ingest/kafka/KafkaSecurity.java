package dev.genlock.ingest.kafka;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.ingest.format.SchemaRegistryClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.oauthbearer.DefaultJwtRetriever;
import org.apache.kafka.common.security.oauthbearer.JwtRetriever;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;

/** Derives credentials from the Kafka properties, under the names that Confluent's clients use. */
final class KafkaSecurity {
  private static final String REGISTRY_PREFIX = "schema.registry.";
  private static final String INHERIT_TOKEN = "SASL_OAUTHBEARER_INHERIT";

  private KafkaSecurity() {}

  /**
   * Sets the system properties that list the token URLs and files which Kafka may open to the
   * values in the operator's {@code properties}. A system property that is already set is kept.
   */
  static void allowConfiguredTokenSources(Map<String, String> properties) {
    setDefaultList(
        "org.apache.kafka.sasl.oauthbearer.allowed.urls",
        Stream.of(SaslConfigs.SASL_OAUTHBEARER_TOKEN_ENDPOINT_URL).map(properties::get));
    setDefaultList(
        "org.apache.kafka.sasl.oauthbearer.allowed.files",
        Stream.of(
                SaslConfigs.SASL_OAUTHBEARER_ASSERTION_FILE,
                SaslConfigs.SASL_OAUTHBEARER_ASSERTION_PRIVATE_KEY_FILE,
                SaslConfigs.SASL_OAUTHBEARER_ASSERTION_TEMPLATE_FILE)
            .map(properties::get));
  }

  static SchemaRegistryClient createRegistryClient(URI url, Map<String, String> properties) {
    Map<String, String> prefixed = new HashMap<>();
    properties.forEach(
        (name, value) -> {
          if (name.startsWith(REGISTRY_PREFIX)) {
            prefixed.put(name.substring(REGISTRY_PREFIX.length()), value);
          }
        });
    Map<String, String> merged = new HashMap<>(properties);
    merged.putAll(prefixed);
    merged.replaceAll((_, value) -> value.strip());
    Supplier<@Nullable String> authorization = createAuthorization(merged, properties);
    return new SchemaRegistryClient(
        url,
        createSslContext(prefixed),
        () -> {
          Map<String, @Nullable String> headers = new HashMap<>();
          headers.put("Authorization", authorization.get());
          headers.put("target-sr-cluster", merged.get("bearer.auth.logical.cluster"));
          headers.put("Confluent-Identity-Pool-Id", merged.get("bearer.auth.identity.pool.id"));
          Map<String, String> present = new HashMap<>();
          headers.forEach((name, value) -> present.compute(name, (_, _) -> value));
          return present;
        });
  }

  private static Supplier<@Nullable String> createAuthorization(
      Map<String, String> registry, Map<String, String> kafka) {
    String tokenSource = registry.getOrDefault("bearer.auth.credentials.source", "STATIC_TOKEN");
    String token = registry.get("bearer.auth.token");
    String userInfo = registry.get("basic.auth.user.info");
    if (tokenSource.equals(INHERIT_TOKEN)) {
      return () -> "Bearer " + retrieveToken(kafka);
    } else if (!tokenSource.equals("STATIC_TOKEN")) {
      throw invalidArgument(
          "the Kafka property bearer.auth.credentials.source is %s; expected STATIC_TOKEN or %s"
              .formatted(formatValue(tokenSource), INHERIT_TOKEN));
    } else if (token != null) {
      return () -> "Bearer " + token;
    }
    return () ->
        userInfo == null
            ? null
            : "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(UTF_8));
  }

  private static String retrieveToken(Map<String, String> properties) {
    Map<String, ?> values = parseProperties(properties);
    try (JwtRetriever retriever = new DefaultJwtRetriever()) {
      retriever.configure(
          values,
          OAuthBearerLoginModule.OAUTHBEARER_MECHANISM,
          JaasContext.loadClientContext(values).configurationEntries());
      return retriever.retrieve();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Returns null, for the JDK's trust store, unless a property configures TLS. */
  private static @Nullable SSLContext createSslContext(Map<String, String> properties) {
    if (properties.keySet().stream().noneMatch(name -> name.startsWith("ssl."))) {
      return null;
    }
    try (DefaultSslEngineFactory factory = new DefaultSslEngineFactory()) {
      factory.configure(parseProperties(properties));
      return factory.sslContext();
    }
  }

  private static Map<String, ?> parseProperties(Map<String, String> properties) {
    ConfigDef definition = new ConfigDef().withClientSslSupport().withClientSaslSupport();
    return new AbstractConfig(definition, properties, false).values();
  }

  private static void setDefaultList(String systemProperty, Stream<@Nullable String> values) {
    String list =
        values.filter(Objects::nonNull).map(String::strip).collect(Collectors.joining(","));
    if (!list.isEmpty()) {
      System.getProperties().putIfAbsent(systemProperty, list);
    }
  }
}
