/** The adapter of Amazon S3 and of compatible servers. */
@NullMarked
package dev.wayline.store.s3;

import org.jspecify.annotations.NullMarked;
