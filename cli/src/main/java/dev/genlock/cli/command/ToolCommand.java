package dev.genlock.cli.command;

import java.util.concurrent.Callable;

/**
 * A subcommand from a jar in the distribution's {@code tools} directory, found by {@link
 * java.util.ServiceLoader}. The product does not depend on those jars, and servers do not load
 * them.
 */
public interface ToolCommand extends Callable<Integer> {}
