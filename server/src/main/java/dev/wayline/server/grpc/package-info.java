/** The gRPC transport. */
@NullMarked
package dev.wayline.server.grpc;

import org.jspecify.annotations.NullMarked;
