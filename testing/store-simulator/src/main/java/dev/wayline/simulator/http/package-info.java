/** The S3 protocol around the model. */
@NullMarked
package dev.wayline.simulator.http;

import org.jspecify.annotations.NullMarked;
