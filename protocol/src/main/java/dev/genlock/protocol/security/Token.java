package dev.genlock.protocol.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.json.JsonCodec;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The claims of a token. Its text is a JSON Web Token signed with Ed25519. The header is fixed, so
 * a token cannot select its algorithm.
 *
 * @param jti the id by which the token is revoked
 * @param sub the caller's name
 * @param exp the expiry in seconds since the Unix epoch
 */
public record Token(String jti, String sub, long exp, List<String> roles) {
  public static final String ALGORITHM = "Ed25519";
  public static final int MAX_LENGTH = 4096;
  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();
  private static final String PREFIX =
      ENCODER.encodeToString("{\"alg\":\"EdDSA\",\"typ\":\"JWT\"}".getBytes(US_ASCII)) + ".";

  public Token {
    if (!sub.matches("[\\w@.+-]{1,128}")) {
      throw GenlockException.invalidArgument(
          "name %s is invalid; expected 1 to 128 letters, digits, '_', '@', '.', '+' or '-'"
              .formatted(GenlockException.formatValue(sub)));
    }
    roles = List.copyOf(new Principal(sub, roles).getRoles());
  }

  /** Returns the token's text, which is a secret. */
  public String sign(PrivateKey key) {
    String signed = PREFIX + ENCODER.encodeToString(JsonCodec.getMapper().writeValueAsBytes(this));
    String text;
    try {
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initSign(key);
      signature.update(signed.getBytes(US_ASCII));
      text = signed + "." + ENCODER.encodeToString(signature.sign());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign a token", e);
    }
    if (text.length() > MAX_LENGTH) {
      throw GenlockException.limitExceeded(
          "a token with %d roles has %d characters; the limit is %d"
              .formatted(roles.size(), text.length(), MAX_LENGTH));
    }
    return text;
  }

  /** Returns the claims if one of {@code keys} signed {@code text}. It parses nothing unsigned. */
  static @Nullable Token verify(String text, List<PublicKey> keys) {
    int separator = text.lastIndexOf('.');
    if (text.length() > MAX_LENGTH || !text.startsWith(PREFIX) || separator < PREFIX.length()) {
      return null;
    }
    for (PublicKey key : keys) {
      if (isSigned(text.substring(0, separator), text.substring(separator + 1), key)) {
        byte[] claims = Base64.getUrlDecoder().decode(text.substring(PREFIX.length(), separator));
        return JsonCodec.read(claims, Token.class);
      }
    }
    return null;
  }

  private static boolean isSigned(String signed, String encodedSignature, PublicKey key) {
    try {
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initVerify(key);
      signature.update(signed.getBytes(US_ASCII));
      return signature.verify(Base64.getUrlDecoder().decode(encodedSignature));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      return false;
    }
  }
}
