package dev.genlock.core.image;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Computes the digests of an {@link Erasure}: the first 16 bytes of an HMAC-SHA256. Stored erasures
 * depend on the result, so it must never change. Not thread-safe.
 */
public final class ErasureHasher {
  public static final int DIGEST_LENGTH = 16;
  public static final int HASH_KEY_LENGTH = 32;

  private static final String ALGORITHM = "HmacSHA256";

  private final Mac mac;

  public ErasureHasher(byte[] hashKey) {
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(hashKey, ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK does not provide " + ALGORITHM, e);
    }
  }

  /** {@code keyPart} is a Long or a String. A Long has the digest of its decimal text. */
  public byte[] computeDigest(String entityName, Object keyPart) {
    return Arrays.copyOf(mac.doFinal((entityName + '=' + keyPart).getBytes(UTF_8)), DIGEST_LENGTH);
  }
}
