/** The history node, which follows the shards and writes the files. */
@NullMarked
package dev.genlock.history.node;

import org.jspecify.annotations.NullMarked;
