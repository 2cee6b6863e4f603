package dev.genlock.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.client.admin.AdminClient;
import dev.genlock.client.connection.ClientContext;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CreatedTimeReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Gives all attempts of a write that has an idempotency key one created time. Thread-safe. */
final class WriteRecorder {
  private final ClientContext context;
  private final AdminClient admin;

  WriteRecorder(ClientContext context, AdminClient admin) {
    this.context = context;
    this.admin = admin;
  }

  /**
   * Returns the created time and the correction token of the first attempt.
   *
   * @param rowBlock the rows, with a default created time that is the same in all attempts
   * @param token this attempt's positions if it is a correction, and otherwise null
   */
  CreatedTimeReply recordWrite(
      SourceGeneration source,
      String idempotencyKey,
      String caller,
      ClientRequest.WriteKind kind,
      byte[] rowBlock,
      @Nullable CorrectionToken token) {
    byte[] key = encodeKey(source, idempotencyKey);
    return callRegistry(
        new AdminRequest.RecordWrite(
            source.definition().name(),
            source.number(),
            computeHash(key),
            computeRowsHash(key, kind, rowBlock),
            token == null ? context.reserveCreatedTime() : token.getCreatedMicros(),
            token == null ? null : token.toString()),
        idempotencyKey,
        caller);
  }

  /** Returns the first attempt of a correction, or {@link CreatedTimeReply#NONE}. */
  CreatedTimeReply findCorrection(
      SourceGeneration source, String idempotencyKey, String caller, byte[] rowBlock) {
    byte[] key = encodeKey(source, idempotencyKey);
    return callRegistry(
        new AdminRequest.GetRecordedWrite(
            source.definition().name(),
            source.number(),
            computeHash(key),
            computeRowsHash(key, ClientRequest.WriteKind.OVERWRITE, rowBlock)),
        idempotencyKey,
        caller);
  }

  private CreatedTimeReply callRegistry(
      AdminRequest<CreatedTimeReply> request, String idempotencyKey, String caller) {
    try {
      return admin.callAdmin(request, AdminOptions.DEFAULT.withCaller(caller));
    } catch (GenlockException e) {
      // A full ledger has room again later. Its own code keeps this client from retrying at the
      // registry.
      throw (e.getCode() == ErrorCode.LIMIT_EXCEEDED
              ? new GenlockException(ErrorCode.OVERLOADED, e.getMessage(), e)
              : e)
          .withContext("idempotency key " + GenlockException.formatValue(idempotencyKey));
    }
  }

  private static byte[] encodeKey(SourceGeneration source, String idempotencyKey) {
    return (source.id() + ":" + idempotencyKey).getBytes(UTF_8);
  }

  private static long computeRowsHash(byte[] key, ClientRequest.WriteKind kind, byte[] rowBlock) {
    return computeHash(key, new byte[] {(byte) kind.getWireNumber()}, rowBlock);
  }

  private static long computeHash(byte[]... parts) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      Arrays.stream(parts).forEach(digest::update);
      return ByteBuffer.wrap(digest.digest()).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JVM does not provide SHA-256", e);
    }
  }
}
