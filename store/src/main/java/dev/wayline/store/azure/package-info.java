/** The adapter of Azure Blob Storage. Each object is a block blob that one request writes. */
@NullMarked
package dev.wayline.store.azure;

import org.jspecify.annotations.NullMarked;
