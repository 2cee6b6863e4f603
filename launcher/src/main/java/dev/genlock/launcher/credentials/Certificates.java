package dev.genlock.launcher.credentials;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.security.NodeCredentials;
import dev.genlock.protocol.security.PemFiles;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Builds X.509 certificates in PEM form. */
final class Certificates {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
  private static final Duration NODE_VALIDITY = Duration.ofDays(825);

  /** Covers a node whose clock is behind the issuer's. */
  private static final Duration BACKDATING = Duration.ofDays(1);

  private static final Set<Object> HOST_NAME_TYPES =
      Set.of(GeneralName.dNSName, GeneralName.iPAddress);
  private static final SecureRandom RANDOM = new SecureRandom();

  private Certificates() {}

  static String createAuthority(KeyPair keys) throws IOException, GeneralSecurityException {
    X500Principal name = new X500Principal("CN=Genlock authority " + UUID.randomUUID());
    return sign(
        createBuilder(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
        keys.getPrivate());
  }

  static String createNode(
      X509Certificate authority, PrivateKey authorityKey, PublicKey key, Collection<String> hosts)
      throws IOException, GeneralSecurityException {
    X500Principal name = new X500Principal("CN=" + NodeCredentials.NODE_NAME);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    GeneralName[] names =
        hosts.stream().map(Certificates::convertHost).distinct().toArray(GeneralName[]::new);
    return sign(
        createBuilder(authority.getSubjectX500Principal(), name, key, NODE_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority.getPublicKey())),
        authorityKey);
  }

  /** Returns the DNS names and IP addresses of {@code certificate}. */
  static List<String> listHosts(X509Certificate certificate) {
    try {
      return Stream.ofNullable(certificate.getSubjectAlternativeNames())
          .flatMap(Collection::stream)
          .filter(name -> HOST_NAME_TYPES.contains(name.getFirst()))
          .map(name -> (String) name.get(1))
          .toList();
    } catch (CertificateParsingException e) {
      throw GenlockException.invalidArgument(
          "cannot read the hosts of the node certificate; pass each as --host: " + e.getMessage());
    }
  }

  static GeneralName convertHost(String host) {
    if (NetUtil.createByteArrayFromIpAddressString(host) != null) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]{0,252}")) {
      throw GenlockException.invalidArgument(
          "host %s is invalid; expected an IP address, a DNS name or *.domain"
              .formatted(GenlockException.formatValue(host)));
    }
    return new GeneralName(GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, PublicKey key, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant start = Instant.now().minus(BACKDATING);
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(start),
            Date.from(start.plus(validity)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static String sign(X509v3CertificateBuilder builder, PrivateKey key)
      throws IOException, GeneralSecurityException {
    try {
      return PemFiles.format(
          PemFiles.CERTIFICATE,
          builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)).getEncoded());
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }
}
