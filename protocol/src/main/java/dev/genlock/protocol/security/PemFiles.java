package dev.genlock.protocol.security;

import dev.genlock.core.error.GenlockException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads credential files. An error names the file and never quotes its contents. */
public final class PemFiles {
  public static final String CERTIFICATE = "CERTIFICATE";
  public static final String PRIVATE_KEY = "PRIVATE KEY";
  public static final String PUBLIC_KEY = "PUBLIC KEY";
  private static final int MAX_FILE_BYTES = 1 << 20;

  private interface Decoder<T> {
    T decode(byte[] bytes) throws GeneralSecurityException;
  }

  private PemFiles() {}

  public static String format(String label, byte[] bytes) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(
            label, Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes), label);
  }

  public static List<X509Certificate> readCertificates(Path file) {
    return readBlocks(
        file,
        CERTIFICATE,
        bytes ->
            (X509Certificate)
                CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(bytes)));
  }

  public static List<PublicKey> readPublicKeys(Path file, String algorithm) {
    return readBlocks(
        file,
        PUBLIC_KEY,
        bytes -> KeyFactory.getInstance(algorithm).generatePublic(new X509EncodedKeySpec(bytes)));
  }

  /** Reads a PKCS #8 key, and refuses a file that users outside its owner and group can read. */
  public static PrivateKey readPrivateKey(Path file, String algorithm) {
    PrivateKey key =
        readBlocks(
                file,
                PRIVATE_KEY,
                bytes ->
                    KeyFactory.getInstance(algorithm)
                        .generatePrivate(new PKCS8EncodedKeySpec(bytes)))
            .get(0);
    PosixFileAttributeView view = Files.getFileAttributeView(file, PosixFileAttributeView.class);
    try {
      Set<PosixFilePermission> permissions =
          view == null ? Set.of() : view.readAttributes().permissions();
      if (permissions.contains(PosixFilePermission.OTHERS_READ)) {
        throw GenlockException.invalidArgument(
            "%s has permissions %s, so any user can read the key; run chmod 600 on it"
                .formatted(file, PosixFilePermissions.toString(permissions)));
      }
    } catch (IOException e) {
      throw createReadError(file, e);
    }
    return key;
  }

  public static String readText(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw GenlockException.limitExceeded(
            file + " exceeds the limit of " + MAX_FILE_BYTES + " bytes");
      }
      return new String(bytes, StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw createReadError(file, e);
    }
  }

  private static <T> List<T> readBlocks(Path file, String label, Decoder<T> decoder) {
    Matcher blocks =
        Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END").matcher(readText(file));
    List<T> values = new ArrayList<>();
    while (blocks.find()) {
      try {
        values.add(decoder.decode(Base64.getMimeDecoder().decode(blocks.group(1))));
      } catch (GeneralSecurityException | IllegalArgumentException e) {
        throw GenlockException.invalidArgument(
            "%s: %s block %d is invalid".formatted(file, label, values.size() + 1));
      }
    }
    if (values.isEmpty()) {
      throw GenlockException.invalidArgument(file + " holds no PEM block of type " + label);
    }
    return values;
  }

  private static GenlockException createReadError(Path file, IOException cause) {
    return GenlockException.invalidArgument(
        "cannot read " + file + ": " + cause.getClass().getSimpleName());
  }
}
