/**
 * The priority that each operation declares, and the order in which a saturated loop starts calls.
 */
@NullMarked
package dev.wayline.core.admission;

import org.jspecify.annotations.NullMarked;
