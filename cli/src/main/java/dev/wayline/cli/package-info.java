/** The {@code wayline} command. */
@NullMarked
package dev.wayline.cli;

import org.jspecify.annotations.NullMarked;
