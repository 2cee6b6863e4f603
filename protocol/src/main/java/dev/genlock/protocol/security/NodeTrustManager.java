package dev.genlock.protocol.security;

import dev.genlock.core.error.GenlockException;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Accepts the certificates of nodes: those that the cluster's authority issued for {@link
 * NodeCredentials#NODE_NAME}. That name replaces the host name check, so adding a node or changing
 * its address needs no new certificate.
 */
final class NodeTrustManager extends X509ExtendedTrustManager {
  private static final List<Object> NODE_DNS_NAME = List.of(2, NodeCredentials.NODE_NAME);

  private final X509TrustManager authority;

  NodeTrustManager(Path caFile) {
    authority = createAuthorityTrustManager(caFile);
  }

  /** Returns the JDK's trust manager for the certificates in {@code caFile}. */
  static X509TrustManager createAuthorityTrustManager(Path caFile) {
    try {
      KeyStore store = KeyStore.getInstance("PKCS12");
      store.load(null, null);
      for (X509Certificate certificate : PemFiles.readCertificates(caFile)) {
        store.setCertificateEntry("authority-" + store.size(), certificate);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw GenlockException.invalidArgument("cannot use " + caFile + ": " + e);
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    authority.checkClientTrusted(chain, type);
    checkNodeName(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    authority.checkServerTrusted(chain, type);
    checkNodeName(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, type);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authority.getAcceptedIssuers();
  }

  private static void checkNodeName(X509Certificate certificate) throws CertificateException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    if (names == null || !names.contains(NODE_DNS_NAME)) {
      throw new CertificateException(
          "the certificate of %s lacks the DNS name %s"
              .formatted(certificate.getSubjectX500Principal(), NodeCredentials.NODE_NAME));
    }
  }
}
