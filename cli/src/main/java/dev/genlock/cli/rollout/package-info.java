/** Commands that create manifests and change what deployments are served. */
@NullMarked
package dev.genlock.cli.rollout;

import org.jspecify.annotations.NullMarked;
