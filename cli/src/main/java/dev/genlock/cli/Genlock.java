package dev.genlock.cli;

import dev.genlock.cli.backup.BackupCommand;
import dev.genlock.cli.backup.RestoreCommand;
import dev.genlock.cli.backup.SalvageCommand;
import dev.genlock.cli.cluster.ClusterCommand;
import dev.genlock.cli.cluster.KeyspaceCommand;
import dev.genlock.cli.cluster.NodeCommand;
import dev.genlock.cli.cluster.ServerCommand;
import dev.genlock.cli.cluster.ShardCommand;
import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.PathArguments;
import dev.genlock.cli.command.ToolCommand;
import dev.genlock.cli.definition.ApplyCommand;
import dev.genlock.cli.definition.DiffCommand;
import dev.genlock.cli.definition.FeatureCommand;
import dev.genlock.cli.definition.GarbageCollectionCommand;
import dev.genlock.cli.definition.GenerationCommand;
import dev.genlock.cli.definition.InitCommand;
import dev.genlock.cli.definition.PlanCommand;
import dev.genlock.cli.definition.ValidateCommand;
import dev.genlock.cli.erasure.EraseCommand;
import dev.genlock.cli.erasure.ErasuresCommand;
import dev.genlock.cli.log.DriftCommand;
import dev.genlock.cli.log.LogCommand;
import dev.genlock.cli.log.SkewCommand;
import dev.genlock.cli.rollout.AdmitCommand;
import dev.genlock.cli.rollout.DeploymentCommand;
import dev.genlock.cli.rollout.ManifestCommand;
import dev.genlock.cli.rollout.PromoteCommand;
import dev.genlock.cli.rollout.RollbackCommand;
import dev.genlock.cli.row.GetCommand;
import dev.genlock.cli.row.LoadCommand;
import dev.genlock.cli.row.PushCommand;
import dev.genlock.cli.row.SourceCommand;
import dev.genlock.cli.row.WriterCommand;
import dev.genlock.cli.security.CredentialsCommand;
import dev.genlock.cli.security.TokenCommand;
import dev.genlock.cli.status.HistoryCommand;
import dev.genlock.cli.status.StatusCommand;
import dev.genlock.cli.training.TrainingSetCommand;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.store.disk.DiskException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import tools.jackson.databind.node.ObjectNode;

/** The root command. It owns the list of subcommands and the reporting of their failures. */
@Command(
    name = "genlock",
    description =
        "An online feature store that serves each model the feature generations it was trained on.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Success",
      "1:Refused, or invalid input",
      "2:Usage error",
      "3:Unavailable, or outcome unknown"
    })
public final class Genlock {
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          ClusterCommand.class,
          ServerCommand.class,
          CredentialsCommand.class,
          TokenCommand.class,
          InitCommand.class,
          ValidateCommand.class,
          PlanCommand.class,
          ApplyCommand.class,
          LoadCommand.class,
          PushCommand.class,
          SourceCommand.class,
          WriterCommand.class,
          EraseCommand.class,
          ErasuresCommand.class,
          ManifestCommand.class,
          TrainingSetCommand.class,
          AdmitCommand.class,
          PromoteCommand.class,
          RollbackCommand.class,
          GetCommand.class,
          StatusCommand.class,
          HistoryCommand.class,
          FeatureCommand.class,
          LogCommand.class,
          SkewCommand.class,
          DriftCommand.class,
          DiffCommand.class,
          GenerationCommand.class,
          DeploymentCommand.class,
          GarbageCollectionCommand.class,
          NodeCommand.class,
          KeyspaceCommand.class,
          ShardCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          SalvageCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean versionRequested;

  public static void main(String[] arguments) {
    for (String argument : arguments) {
      // The JVM has replaced the bytes that are invalid in the locale's encoding.
      if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
        System.err.printf(
            "error: argument %s is not valid %s; set LC_ALL to an installed locale of its encoding, such as C.UTF-8%n",
            GenlockException.formatValue(argument), System.getProperty("native.encoding"));
        System.exit(ExitCodes.USAGE);
      }
    }
    System.exit(createCommandLine(arguments).execute(arguments));
  }

  /** Has only the subcommand that {@code arguments} name, if any: building all takes a second. */
  static CommandLine createCommandLine(String... arguments) {
    CommandLine commandLine = new CommandLine(new Genlock());
    String name = arguments.length == 0 ? "" : arguments[0];
    SUBCOMMANDS.stream()
        .filter(type -> type.getAnnotation(Command.class).name().equals(name))
        .findFirst()
        .ifPresentOrElse(
            commandLine::addSubcommand,
            () -> {
              SUBCOMMANDS.forEach(commandLine::addSubcommand);
              ServiceLoader.load(ToolCommand.class).forEach(commandLine::addSubcommand);
            });
    commandLine
        .registerConverter(Address.class, Address::parse)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setAllowSubcommandsAsOptionParameters(true)
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setExecutionStrategy(Genlock::executeCommand)
        .setParameterExceptionHandler(Genlock::reportUsageError)
        .setExecutionExceptionHandler(Genlock::reportFailure);
    commandLine
        .getCommandSpec()
        .version("genlock " + Genlock.class.getPackage().getImplementationVersion());
    return commandLine;
  }

  private static int executeCommand(ParseResult arguments) {
    try {
      PathArguments.checkCommand(arguments);
    } catch (GenlockException error) {
      return reportFailure(error, arguments.asCommandLineList().getLast(), arguments);
    }
    int exitCode = new CommandLine.RunLast().execute(arguments);
    CommandLine command = arguments.asCommandLineList().getLast();
    // Both the writer and the stream below it swallow I/O errors.
    if (exitCode == ExitCodes.SUCCESS
        && (command.getOut().checkError() || System.out.checkError())) {
      command
          .getErr()
          .println("error: the command has run, but its result could not be written to stdout");
      return ExitCodes.fromErrorCode(ErrorCode.OUTCOME_UNKNOWN);
    }
    return exitCode;
  }

  private static int reportUsageError(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    PrintWriter stderr = command.getErr();
    stderr.println("error: " + error.getMessage());
    if (!CommandLine.UnmatchedArgumentException.printSuggestions(error, stderr)
        && !command.getSubcommands().isEmpty()) {
      command.usage(stderr);
    } else {
      stderr.printf("Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
    }
    return ExitCodes.USAGE;
  }

  private static int reportFailure(Exception error, CommandLine command, ParseResult arguments) {
    GenlockException failure = convertFailure(error);
    PrintWriter stderr = command.getErr();
    stderr.println("error: " + failure.getCode() + ": " + failure.getMessage());
    if (failure.getCode() == ErrorCode.INTERNAL && failure.getCause() != null) {
      failure.getCause().printStackTrace(stderr);
    }
    if (command.getParseResult().hasMatchedOption("--json")) {
      ObjectNode reply = Output.MAPPER.createObjectNode();
      ObjectNode detail =
          reply
              .putObject("error")
              .put("code", failure.getCode().name())
              .put("message", failure.getMessage());
      if (failure.getReason() != null) {
        detail.put("reason", failure.getReason().name());
      }
      command.getOut().println(reply);
    }
    return ExitCodes.fromErrorCode(failure.getCode());
  }

  private static GenlockException convertFailure(Throwable error) {
    return switch (error) {
      case GenlockException failure -> failure;
      case CompletionException _, ExecutionException _, UncheckedIOException _
          when error.getCause() != null ->
          convertFailure(error.getCause());
      case DiskException failure ->
          new GenlockException(
              ErrorCode.UNAVAILABLE, String.valueOf(failure.getMessage()), failure);
      case NoSuchFileException missing ->
          GenlockException.invalidArgument(missing.getFile() + ": no such file or directory");
      case FileSystemException failure -> GenlockException.invalidArgument(failure.toString());
      // The JDK reports a failed read or write, such as ENOSPC or EIO, with the base class.
      case IOException failure when failure.getClass() == IOException.class ->
          GenlockException.invalidArgument("I/O error: " + failure.getMessage());
      default -> new GenlockException(ErrorCode.INTERNAL, error.toString(), error);
    };
  }
}
