/** Files in a local directory or in S3, behind one interface. */
@NullMarked
package dev.genlock.location;

import org.jspecify.annotations.NullMarked;
