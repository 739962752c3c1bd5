/** Everything that a root stores: sorted rows, request records, and the objects that hold them. */
@NullMarked
package dev.wayline.core.table;

import org.jspecify.annotations.NullMarked;
