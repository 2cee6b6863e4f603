/** The CBOR encoding of messages and stored records. */
@NullMarked
package dev.genlock.protocol.codec;

import org.jspecify.annotations.NullMarked;
