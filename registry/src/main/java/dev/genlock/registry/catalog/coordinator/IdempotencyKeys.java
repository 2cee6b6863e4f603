package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminEnvelope;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.codec.MessageCodec;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;

/**
 * Extends the state machine's memory of replies to what the leader does before it logs a change.
 */
final class IdempotencyKeys {

  /** No header or command-line argument can contain it. */
  private static final String CALLER_SEPARATOR = ":\0";

  private final LeaderContext leader;
  private final boolean hasAuthenticatedCallers;

  IdempotencyKeys(LeaderContext leader, boolean hasAuthenticatedCallers) {
    this.leader = leader;
    this.hasAuthenticatedCallers = hasAuthenticatedCallers;
  }

  /**
   * Gives each token its own keys. A name that the caller merely states may differ in a retry. A
   * key that release 0.2.0 stored stays unqualified.
   */
  AdminEnvelope qualifyKey(AdminEnvelope call) {
    AdminOptions options = call.options();
    String key = options.idempotencyKey();
    if (key == null
        || !hasAuthenticatedCallers
        || (!key.contains(CALLER_SEPARATOR) && leader.stateMachine.hasOutcome(key))) {
      return call;
    }
    return new AdminEnvelope(
        call.request(), options.withIdempotencyKey(options.caller() + CALLER_SEPARATOR + key));
  }

  /** As {@link #qualifyKey}, for the hashed key of a write. */
  long qualifyKeyHash(long keyHash, String caller) {
    return hasAuthenticatedCallers
        ? keyHash ^ HexFormat.fromHexDigitsToLong(computeHash(caller), 0, 2 * Long.BYTES)
        : keyHash;
  }

  /**
   * Runs the handler of a change. If the leader refuses it, the key's first outcome replaces the
   * refusal, or the refusal is logged as that outcome.
   */
  CompletableFuture<byte[]> keepFirstOutcome(RequestContext context) {
    RequestHandler<?> handler = context.handler;
    String key = context.options.idempotencyKey();
    if (key == null || context.options.dryRun()) {
      return handler.prepare(context);
    }
    return CompletableFuture.completedFuture(context)
        .thenCompose(handler::prepare)
        .exceptionallyCompose(
            failure ->
                LeaderContext.getCause(failure) instanceof GenlockException refusal
                        && !refusal.getCode().isRetryable()
                    ? resolveRefusal(context, key, refusal)
                        .thenCompose(reply -> handler.convertSavedReply(context, reply))
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<byte[]> resolveRefusal(
      RequestContext context, String key, GenlockException refusal) {
    String requestHash = computeRequestHash(context);
    byte[] firstReply = leader.stateMachine.findReply(key, requestHash);
    if (firstReply != null) {
      return CompletableFuture.completedFuture(firstReply);
    }

    GenlockException saved =
        context.handler.hasTrait(RequestHandler.Trait.CONTAINS_ROWS)
            ? new GenlockException(
                refusal.getCode(),
                "the first request with this idempotency key was refused; use a new key to try it again")
            : refusal;
    return leader
        .execute(
            context
                .handler
                .createOperation(
                    _ -> {
                      throw saved;
                    })
                .allowDuringRestore(),
            leader.createEmptyEvidence(),
            context.options,
            requestHash)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    saved.equals(LeaderContext.getCause(failure)) ? refusal : failure));
  }

  /** The hash of an erasure is salted with the idempotency key, because it is logged. */
  static String computeRequestHash(RequestContext context) {
    String key = context.options.idempotencyKey();
    if (key == null) {
      return "";
    }
    return computeHash(
        context.request instanceof AdminRequest.Erase
            ? new AdminEnvelope(context.request, AdminOptions.DEFAULT.withIdempotencyKey(key))
            : context.request);
  }

  static String computeHash(Object request) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(MessageCodec.encode(request));
      return HexFormat.of().formatHex(hash, 0, 16);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }
}
