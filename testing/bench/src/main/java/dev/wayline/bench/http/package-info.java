/** The HTTP/JSON interface, as a transport of the Java library. */
@NullMarked
package dev.wayline.bench.http;

import org.jspecify.annotations.NullMarked;
