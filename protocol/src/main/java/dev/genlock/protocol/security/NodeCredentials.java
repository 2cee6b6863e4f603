package dev.genlock.protocol.security;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.Timestamps;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** A node's certificate and key, and the means to verify other nodes and callers. Thread-safe. */
public final class NodeCredentials {
  /** The DNS name in every node certificate. */
  public static final String NODE_NAME = "genlock-node";

  public static final String CA_FILE = "ca.pem";
  public static final String CERTIFICATE_FILE = "node.pem";
  public static final String KEY_FILE = "node.key";
  public static final String TOKEN_KEYS_FILE = "token-keys.pem";
  public static final String REVOKED_TOKENS_FILE = "revoked-tokens.txt";
  private static final long RELOAD_INTERVAL_SECONDS = 1;

  private final Path caFile;
  private final NodeTrustManager trustManager;
  private final KeyManagerFactory keyManagers;
  private final TokenVerifier verifier;
  private final Instant expiry;
  private volatile InstantSource clock = InstantSource.system();

  private NodeCredentials(Path directory) throws GeneralSecurityException, IOException {
    caFile = directory.resolve(CA_FILE);
    trustManager = new NodeTrustManager(caFile);
    X509Certificate[] chain =
        PemFiles.readCertificates(directory.resolve(CERTIFICATE_FILE))
            .toArray(X509Certificate[]::new);
    try {
      trustManager.checkClientTrusted(chain, "UNKNOWN");
    } catch (CertificateException e) {
      throw GenlockException.invalidArgument(
          "%s is not a current node certificate of %s: %s"
              .formatted(directory.resolve(CERTIFICATE_FILE), caFile, e.getMessage()));
    }
    expiry = chain[0].getNotAfter().toInstant();
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setKeyEntry(
        NODE_NAME,
        PemFiles.readPrivateKey(
            directory.resolve(KEY_FILE), chain[0].getPublicKey().getAlgorithm()),
        new char[0],
        chain);
    keyManagers = KeyManagerFactory.getInstance("SunX509");
    keyManagers.init(store, new char[0]);
    verifier =
        new TokenVerifier(
            directory.resolve(TOKEN_KEYS_FILE),
            directory.resolve(REVOKED_TOKENS_FILE),
            () -> clock.instant());
  }

  public static NodeCredentials read(Path directory) {
    try {
      return new NodeCredentials(directory);
    } catch (GeneralSecurityException | IOException e) {
      throw GenlockException.invalidArgument(
          "cannot use the credentials in " + directory + ": " + e);
    }
  }

  /** Returns the authenticator of a node whose {@code credentials} may be absent. */
  public static Authenticator getAuthenticator(@Nullable NodeCredentials credentials) {
    return credentials == null ? Authenticator.NONE : credentials.verifier;
  }

  /** Makes tokens expire by cluster time, which one wrong wall clock does not change. */
  public static void useClusterTime(
      @Nullable NodeCredentials credentials, LongSupplier getTimeMicros) {
    if (credentials != null) {
      credentials.clock = () -> Timestamps.toInstant(getTimeMicros.getAsLong());
    }
  }

  /** Reads the token keys and revocations once a second until the process exits. */
  public void startReloading() {
    CompletableFuture.delayedExecutor(RELOAD_INTERVAL_SECONDS, TimeUnit.SECONDS)
        .execute(
            () -> {
              startReloading();
              verifier.reload();
            });
  }

  /** Returns the end of the certificate's validity. */
  public Instant getExpiry() {
    return expiry;
  }

  public KeyManagerFactory getKeyManagers() {
    return keyManagers;
  }

  public TrustManager getTrustManager() {
    return trustManager;
  }

  /** Returns credentials that present the node certificate instead of a token. */
  public ClientCredentials createClientCredentials() {
    return new ClientCredentials(
        caFile,
        () -> "",
        ClientCredentials.buildContext(
            SslContextBuilder.forClient().keyManager(keyManagers), trustManager));
  }

  public SslContext createServerContext(boolean requireCertificate) {
    return ClientCredentials.buildContext(
        SslContextBuilder.forServer(keyManagers)
            .clientAuth(requireCertificate ? ClientAuth.REQUIRE : ClientAuth.OPTIONAL),
        trustManager);
  }

  public SSLContext createHttpsContext() {
    try {
      SSLContext context = SSLContext.getInstance(ClientCredentials.TLS_VERSION);
      context.init(keyManagers.getKeyManagers(), new TrustManager[] {trustManager}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + ClientCredentials.TLS_VERSION, e);
    }
  }
}
