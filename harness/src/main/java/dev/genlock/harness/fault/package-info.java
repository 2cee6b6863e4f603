/** The operating system tools with which bench and verify inject faults. */
@NullMarked
package dev.genlock.harness.fault;

import org.jspecify.annotations.NullMarked;
