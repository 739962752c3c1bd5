/** Loads, commits and evicts roots, and runs their state machines, for every kind of entity. */
@NullMarked
package dev.wayline.core.runtime;

import org.jspecify.annotations.NullMarked;
