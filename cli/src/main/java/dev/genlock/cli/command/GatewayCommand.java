package dev.genlock.cli.command;

import dev.genlock.client.GenlockClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** A command that calls the gateway. It succeeds unless {@link #execute} throws. */
public abstract class GatewayCommand implements Callable<Integer> {
  @Spec private CommandSpec specification;
  @Mixin private GatewayOptions gatewayOptions;
  @Mixin protected Output output;

  protected abstract void execute() throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    execute();
    return ExitCodes.SUCCESS;
  }

  protected final GatewayClient getGateway() {
    return gatewayOptions.getClient();
  }

  protected final GenlockClient connectToStores() {
    return gatewayOptions.connectToStores();
  }

  /** Prints {@code reply} unchanged with {@code --json}, and otherwise as {@code format} does. */
  protected final <T> void printReply(JsonNode reply, Class<T> type, Function<T, String> format) {
    output.printResult(reply, () -> format.apply(Output.MAPPER.treeToValue(reply, type)));
  }

  protected final ParameterException createUsageError(String message) {
    return new ParameterException(specification.commandLine(), message);
  }
}
