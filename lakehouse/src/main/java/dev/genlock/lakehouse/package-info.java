/** Reads Delta Lake and Apache Iceberg tables through their own libraries. */
@NullMarked
package dev.genlock.lakehouse;

import org.jspecify.annotations.NullMarked;
