/** What all commands share: output, exit codes and the gateway connection. */
@NullMarked
package dev.genlock.cli.command;

import org.jspecify.annotations.NullMarked;
