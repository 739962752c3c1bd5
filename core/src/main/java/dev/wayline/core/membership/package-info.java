/** Which servers cooperate, and which of them owns each root. Safety needs only the former. */
@NullMarked
package dev.wayline.core.membership;

import org.jspecify.annotations.NullMarked;
