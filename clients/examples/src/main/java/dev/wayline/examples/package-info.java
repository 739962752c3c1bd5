/** An example pipeline that uses only the Java client. */
@NullMarked
package dev.wayline.examples;

import org.jspecify.annotations.NullMarked;
