package dev.genlock.protocol.security;

import org.jspecify.annotations.Nullable;

/** Identifies callers by their tokens. Thread-safe. */
public interface Authenticator {
  /** For a cluster without credentials. */
  Authenticator NONE = token -> Principal.TRUSTED;

  /**
   * Returns the caller that {@code token} names. A repeated call with the same token is cheap.
   *
   * @throws dev.genlock.core.error.GenlockException UNAUTHENTICATED if the token is null, invalid,
   *     expired or revoked. The message never contains the token.
   */
  Principal authenticate(@Nullable String token);

  /** Authenticates the value of an HTTP Authorization header. */
  default Principal authenticateHeader(@Nullable String header) {
    String scheme = "Bearer ";
    boolean isBearer = header != null && header.regionMatches(true, 0, scheme, 0, scheme.length());
    return authenticate(
        header != null && isBearer ? header.substring(scheme.length()).strip() : null);
  }
}
