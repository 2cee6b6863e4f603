package dev.genlock.harness.command;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.Output;
import dev.genlock.harness.verify.HistoryReport;
import dev.genlock.harness.verify.Verification;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks the history files that {@link CallCommand} wrote on any number of machines. */
@Command(
    name = "check",
    description = "Merge the history files of one run, and check every promise.")
final class CheckCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "The files of all processes that wrote or changed anything.")
  List<Path> files;

  @Option(
      names = "--prefix",
      paramLabel = "NAME",
      description = "As given to call. Default: ${DEFAULT-VALUE}.")
  String prefix = Verification.DEFAULT_PREFIX;

  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    HistoryReport report = HistoryReport.checkFiles(files, prefix);
    output.printResult(report, () -> formatReport(report));
    return report.violations().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.REFUSED;
  }

  private static String formatReport(HistoryReport report) {
    StringBuilder text = new StringBuilder();
    report
        .windows()
        .forEach((start, availability) -> text.append(start + " " + availability + "\n"));
    return text + "\n" + VerifyCommand.formatVerdict(report.callCounts(), report.violations());
  }
}
