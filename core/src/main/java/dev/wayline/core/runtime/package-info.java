/** The log-structured root object and its committer, shared by every kind of entity. */
@NullMarked
package dev.wayline.core.runtime;

import org.jspecify.annotations.NullMarked;
