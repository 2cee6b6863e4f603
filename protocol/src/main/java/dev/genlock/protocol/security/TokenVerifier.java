package dev.genlock.protocol.security;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.nio.file.Path;
import java.security.PublicKey;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies tokens offline, against a file of public keys and a file of revoked token ids. Verified
 * signatures are cached, but the expiry and the revocations are checked on every call. Thread-safe.
 */
public final class TokenVerifier implements Authenticator {
  private static final Logger LOG = LoggerFactory.getLogger(TokenVerifier.class);
  private static final int MAX_CACHED_TOKEN_COUNT = 20_000;

  private record Verified(Token token, Principal principal) {}

  private record State(List<PublicKey> keys, Set<String> revokedIds, Map<String, Verified> cache) {}

  private final Path keysFile;
  private final Path revocationsFile;
  private final InstantSource clock;
  private volatile State state;
  private @Nullable String lastReloadError;

  public TokenVerifier(Path keysFile, Path revocationsFile, InstantSource clock) {
    this.keysFile = keysFile;
    this.revocationsFile = revocationsFile;
    this.clock = clock;
    RevocationFile revocations = RevocationFile.read(revocationsFile);
    checkComplete(revocations);
    state = readState(revocations);
  }

  @Override
  public Principal authenticate(@Nullable String text) {
    if (text == null || text.isEmpty()) {
      throw createError("the request has no token; set GENLOCK_TOKEN or GENLOCK_TOKEN_FILE");
    }
    State current = state;
    Verified verified = current.cache.get(text);
    if (verified == null) {
      Token token = Token.verify(text, current.keys);
      if (token == null) {
        throw createError("the token is malformed, or no current key of this cluster signed it");
      }
      verified = new Verified(token, new Principal(token.sub(), token.roles()));
      if (current.cache.size() >= MAX_CACHED_TOKEN_COUNT) {
        current.cache.clear();
      }
      current.cache.put(text, verified);
    }
    Token token = verified.token;
    if (clock.millis() / 1000 >= token.exp()) {
      throw createError(
          "the token of " + token.sub() + " expired at " + Instant.ofEpochSecond(token.exp()));
    }
    if (current.revokedIds.contains(token.jti())) {
      throw createError("the token of " + token.sub() + " with id " + token.jti() + " is revoked");
    }
    return verified.principal;
  }

  /**
   * Reads both files again. If one is unreadable, the previous contents stay in force. A revocation
   * is never undone, because a file that lacks it may be an incomplete copy.
   */
  public synchronized void reload() {
    try {
      RevocationFile revocations = RevocationFile.read(revocationsFile);
      State next = readState(revocations);
      Set<String> revokedIds = new HashSet<>(state.revokedIds);
      revokedIds.addAll(next.revokedIds);
      state =
          new State(next.keys, revokedIds, next.keys.equals(state.keys) ? state.cache : next.cache);
      checkComplete(revocations);
      if (revokedIds.size() > next.revokedIds.size()) {
        throw revocations.createTruncationError("lacks earlier revocations");
      }
      lastReloadError = null;
    } catch (GenlockException e) {
      if (!e.getMessage().equals(lastReloadError)) {
        LOG.warn("keeping the token keys and revocations that were read: {}", e.getMessage());
      }
      lastReloadError = e.getMessage();
    }
  }

  private State readState(RevocationFile revocations) {
    return new State(
        PemFiles.readPublicKeys(keysFile, Token.ALGORITHM),
        revocations.parseIds(),
        new ConcurrentHashMap<>());
  }

  private void checkComplete(RevocationFile revocations) {
    revocations.checkLastLine();
    revocations.checkCount(keysFile);
  }

  private static GenlockException createError(String message) {
    return new GenlockException(ErrorCode.UNAUTHENTICATED, message);
  }
}
