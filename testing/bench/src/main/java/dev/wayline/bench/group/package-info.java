/** Communication between the generator processes of one run. */
@NullMarked
package dev.wayline.bench.group;

import org.jspecify.annotations.NullMarked;
