/** Typed rows from CSV, JSON Lines and Parquet files, read through DuckDB. */
@NullMarked
package dev.genlock.ingest.file;

import org.jspecify.annotations.NullMarked;
