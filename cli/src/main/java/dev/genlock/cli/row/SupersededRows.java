package dev.genlock.cli.row;

import dev.genlock.cli.command.Output;

/** Warns of the rows of a push or load that are saved but not served. */
final class SupersededRows {
  private SupersededRows() {}

  /** Prints nothing if {@code rowCount} is 0. {@code hint} ends the warning. */
  static void printWarning(Output output, String prefix, long rowCount, String hint) {
    if (rowCount > 0) {
      output.printMessage(
          ("warning: %s%s superseded and not served. Such a row loses to a newer row of its key, or is"
                  + " dated before a replace load, the retention or an erasure.%s")
              .formatted(
                  prefix,
                  Output.formatCount(rowCount, "row") + (rowCount == 1 ? " is" : " are"),
                  hint));
    }
  }
}
