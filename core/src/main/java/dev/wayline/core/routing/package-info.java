/** Takes each command to the server and the loop that own its root. */
@NullMarked
package dev.wayline.core.routing;

import org.jspecify.annotations.NullMarked;
