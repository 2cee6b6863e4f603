package dev.genlock.training.join;

import java.util.List;

/** A table with one row per entity row, in order, and the output columns that it supplies. */
record Selection(String table, List<Column> columns) {
  record Column(String name, String expression) {}
}
