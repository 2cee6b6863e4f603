package dev.genlock.protocol.security;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** The authority that a client trusts, and the token that it presents. Thread-safe. */
public final class ClientCredentials {
  public static final String CA_FILE_VARIABLE = "GENLOCK_CA_FILE";
  public static final String TOKEN_VARIABLE = "GENLOCK_TOKEN";
  public static final String TOKEN_FILE_VARIABLE = "GENLOCK_TOKEN_FILE";
  static final String TLS_VERSION = "TLSv1.3";

  private final Path caFile;
  private final Supplier<String> token;
  private @Nullable SslContext nettyContext;

  ClientCredentials(Path caFile, Supplier<String> token, @Nullable SslContext nettyContext) {
    this.caFile = caFile;
    this.token = token;
    this.nettyContext = nettyContext;
  }

  /**
   * Creates credentials whose token may change.
   *
   * @param token called on an event loop for each new connection
   */
  public static ClientCredentials of(Path caFile, Supplier<String> token) {
    return new ClientCredentials(caFile, token, null);
  }

  /** Reads {@code tokenFile} for each new connection, so a token is replaced without a restart. */
  public static ClientCredentials fromFiles(Path caFile, Path tokenFile) {
    return of(caFile, () -> PemFiles.readText(tokenFile));
  }

  /** Returns null unless GENLOCK_CA_FILE is set. GENLOCK_TOKEN precedes GENLOCK_TOKEN_FILE. */
  public static @Nullable ClientCredentials fromEnvironment(Map<String, String> environment) {
    String caFile = environment.getOrDefault(CA_FILE_VARIABLE, "");
    String token = environment.getOrDefault(TOKEN_VARIABLE, "");
    String tokenFile = environment.getOrDefault(TOKEN_FILE_VARIABLE, "");
    if (caFile.isEmpty()) {
      return null;
    }
    return token.isEmpty() && !tokenFile.isEmpty()
        ? fromFiles(Path.of(caFile), Path.of(tokenFile))
        : of(Path.of(caFile), () -> token);
  }

  /** Returns the token, which is empty if there is none. */
  public String getToken() {
    String text = token.get().strip();
    // HTTP libraries quote an invalid header value in their errors.
    if (text.length() > Token.MAX_LENGTH || !text.matches("[\\w.-]*")) {
      throw new GenlockException(
          ErrorCode.UNAUTHENTICATED,
          "the token is malformed; expected one line of at most %d letters, digits, '.', '_' and '-'"
              .formatted(Token.MAX_LENGTH));
    }
    return text;
  }

  public String getAuthorizationHeader() {
    return "Bearer " + getToken();
  }

  /** Returns a context for HTTPS, whose certificates must also name the URL's host. */
  public SSLContext createHttpsContext() {
    try {
      SSLContext context = SSLContext.getInstance(TLS_VERSION);
      context.init(
          null, new TrustManager[] {NodeTrustManager.createAuthorityTrustManager(caFile)}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + TLS_VERSION, e);
    }
  }

  /** Returns the context of connections to nodes. The first call reads the authority's file. */
  public synchronized SslContext getNettyContext() {
    if (nettyContext == null) {
      nettyContext = buildContext(SslContextBuilder.forClient(), new NodeTrustManager(caFile));
    }
    return nettyContext;
  }

  /** Uses BoringSSL if netty-tcnative is on the class path, and the JDK otherwise. */
  static SslContext buildContext(SslContextBuilder builder, NodeTrustManager trustManager) {
    try {
      return builder
          .trustManager(trustManager)
          .endpointIdentificationAlgorithm(null)
          .protocols(TLS_VERSION)
          .build();
    } catch (SSLException e) {
      throw GenlockException.invalidArgument("cannot configure TLS: " + e.getMessage());
    }
  }
}
