package dev.wayline.server.gateway;

import dev.wayline.server.connection.ClientConnection;
import dev.wayline.server.security.Principal;

/** Who sent a call, and on which connection. */
public record Caller(Principal principal, ClientConnection connection) {}
