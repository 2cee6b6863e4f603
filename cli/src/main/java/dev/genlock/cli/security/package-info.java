/** The commands that manage certificates and tokens. They need no running cluster. */
@NullMarked
package dev.genlock.cli.security;

import org.jspecify.annotations.NullMarked;
