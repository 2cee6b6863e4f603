/** The write path: buffering, batching by shard and retries. Internal. */
@NullMarked
package dev.genlock.client.write;

import org.jspecify.annotations.NullMarked;
