/** Records of what callers sent and received, and the checker of the promises P1 to P7. */
@NullMarked
package dev.genlock.harness.history;

import org.jspecify.annotations.NullMarked;
