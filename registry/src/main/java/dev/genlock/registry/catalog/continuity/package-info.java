/** The progress of source generations, and the lags and gaps that follow from it. */
@NullMarked
package dev.genlock.registry.catalog.continuity;

import org.jspecify.annotations.NullMarked;
