package dev.genlock.registry.catalog.machine;

import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What a command does after it has recorded its evidence.
 *
 * @param action returns the reply or throws the refusal. It may run more than once, and off the
 *     event loop, so it may use only its {@link CommandContext} and values that nothing changes.
 * @param isMembershipOperation whether its saved reply says nothing about a restored cluster
 */
public record Operation(
    Function<CommandContext, Object> action,
    boolean isAllowedDuringRestore,
    boolean isMembershipOperation) {

  /** Returns an operation whose reply is only the epoch. An unfinished restore refuses it. */
  public static Operation fromEdit(Consumer<CommandContext> edit) {
    return new Operation(
        command -> {
          edit.accept(command);
          return command.createEpochReply();
        },
        false,
        false);
  }

  public Operation allowDuringRestore() {
    return new Operation(action, true, isMembershipOperation);
  }
}
