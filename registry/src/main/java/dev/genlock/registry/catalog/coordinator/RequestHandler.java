package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.catalog.machine.CommandContext;
import dev.genlock.registry.catalog.machine.Operation;
import dev.genlock.registry.catalog.state.CatalogState;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How the registry leader serves one type of administrative request. A change has three steps:
 *
 * <ol>
 *   <li>{@link #prepare} does the slow work, such as parsing or asking store nodes, and then calls
 *       {@link RequestContext#commit}. It decides nothing that safety depends on.
 *   <li>{@link #estimateGrowth} lets {@link CatalogQuota} refuse the change.
 *   <li>{@link #execute} checks the request against the current state, and edits that state.
 * </ol>
 *
 * <p>A preparation whose result the execution needs passes a closure to {@link
 * RequestContext#commitAction} instead. A query has only the first step. A handler is stateless and
 * is not changed once {@link RequestHandlers} has it.
 */
final class RequestHandler<R extends AdminRequest<?>> {
  /** A deviation from the usual treatment of a change. */
  enum Trait {
    /** It is accepted while a restore is unfinished. */
    ALLOWED_DURING_RESTORE,
    /** Its saved reply says nothing about a restored cluster, so a restore drops it. */
    MEMBERSHIP_OPERATION,
    /** It is idempotent and frequent, so its key is ignored instead of evicting others. */
    IDEMPOTENT,
    /** A refusal may quote entity keys or rows, which the log must not hold. */
    CONTAINS_ROWS,
    /** Confirmations may be waiting for it, so its reply waits for none. */
    UNBLOCKS_CONFIRMATION,
    /** It is part of a write. It skips the admission fence, and may fill only half of the queue. */
    ON_WRITE_PATH
  }

  /** Yields the encoded reply. */
  interface Preparation<R> {
    CompletableFuture<byte[]> prepare(R request, RequestContext context);
  }

  /** Returns what a request adds to the catalog. Zero exempts it from the limit. */
  interface GrowthEstimator<R> {
    CatalogSize estimateGrowth(R request, CatalogState state, ClusterImage image);
  }

  /** Yields the caller's reply, for a request whose command saves another one under its key. */
  interface ReplyRebuilder<R> {
    CompletableFuture<byte[]> rebuildReply(R request, RequestContext context, byte[] savedReply);
  }

  private final Class<R> type;
  private final Set<Trait> traits = EnumSet.noneOf(Trait.class);
  private Preparation<R> preparation = (_, context) -> context.commit();
  private GrowthEstimator<R> growthEstimator = (_, _, _) -> CatalogSize.ZERO;
  private @Nullable BiFunction<R, CommandContext, Object> execution;
  private @Nullable ReplyRebuilder<R> replyRebuilder;

  private RequestHandler(Class<R> type) {
    this.type = type;
  }

  /** Returns a handler that commits without preparation or growth, until those steps are set. */
  static <R extends AdminRequest<?>> RequestHandler<R> forChange(Class<R> type, Trait... traits) {
    RequestHandler<R> handler = new RequestHandler<>(type);
    handler.traits.addAll(List.of(traits));
    return handler;
  }

  /** Returns a handler that encodes the result of {@code answer} as the reply. */
  static <A, R extends AdminRequest.Query<A>> RequestHandler<R> forQuery(
      Class<R> type, BiFunction<R, RequestContext, A> answer) {
    return forAsyncQuery(
        type,
        (query, context) ->
            CompletableFuture.completedFuture(
                AdminCodec.encodeReply(answer.apply(query, context))));
  }

  /** Returns a handler that runs {@code answer} once the state has every earlier change. */
  static <R extends AdminRequest.Query<?>> RequestHandler<R> forAsyncQuery(
      Class<R> type, Preparation<R> answer) {
    return new RequestHandler<>(type)
        .setPreparation(
            (query, context) ->
                context.leader.awaitBarrier().thenCompose(_ -> answer.prepare(query, context)));
  }

  RequestHandler<R> setPreparation(Preparation<R> newPreparation) {
    preparation = newPreparation;
    return this;
  }

  RequestHandler<R> setGrowthEstimator(GrowthEstimator<R> estimator) {
    growthEstimator = estimator;
    return this;
  }

  /** Sets the execution to a function that returns the reply. */
  RequestHandler<R> setExecution(BiFunction<R, CommandContext, Object> newExecution) {
    execution = newExecution;
    return this;
  }

  /** Sets the execution of a request whose reply is only the epoch. */
  RequestHandler<R> setEdit(BiConsumer<R, CommandContext> edit) {
    return setExecution(
        (request, command) -> {
          edit.accept(request, command);
          return command.createEpochReply();
        });
  }

  RequestHandler<R> setReplyRebuilder(ReplyRebuilder<R> rebuilder) {
    replyRebuilder = rebuilder;
    return this;
  }

  Class<R> getType() {
    return type;
  }

  boolean hasTrait(Trait trait) {
    return traits.contains(trait);
  }

  CompletableFuture<byte[]> prepare(RequestContext context) {
    return preparation.prepare(type.cast(context.request), context);
  }

  CatalogSize estimateGrowth(AdminRequest<?> request, CatalogState state, ClusterImage image) {
    return growthEstimator.estimateGrowth(type.cast(request), state, image);
  }

  Object execute(AdminRequest<?> request, CommandContext command) {
    if (execution == null) {
      throw new IllegalStateException(
          "the handler of " + type.getSimpleName() + " has no execution");
    }
    return execution.apply(type.cast(request), command);
  }

  /** Returns {@code action} as an operation with this handler's traits. */
  Operation createOperation(Function<CommandContext, Object> action) {
    return new Operation(
        action, hasTrait(Trait.ALLOWED_DURING_RESTORE), hasTrait(Trait.MEMBERSHIP_OPERATION));
  }

  /** Yields the caller's reply, given the one that is saved under its idempotency key. */
  CompletableFuture<byte[]> convertSavedReply(RequestContext context, byte[] savedReply) {
    return replyRebuilder == null
        ? CompletableFuture.completedFuture(savedReply)
        : replyRebuilder.rebuildReply(type.cast(context.request), context, savedReply);
  }
}
