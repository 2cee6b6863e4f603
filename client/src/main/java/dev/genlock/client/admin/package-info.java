/** Administrative requests and catalog lookups. */
@NullMarked
package dev.genlock.client.admin;

import org.jspecify.annotations.NullMarked;
