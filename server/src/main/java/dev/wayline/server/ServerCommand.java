package dev.wayline.server;

import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code wayline server} command. */
@Command(name = "server", description = "Runs one server.")
public final class ServerCommand implements Callable<Integer> {
  private final ServerHooks hooks;

  public ServerCommand() {
    this(ServerHooks.NONE);
  }

  public ServerCommand(ServerHooks hooks) {
    this.hooks = hooks;
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ServerCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    throw new UnsupportedOperationException("No node is available for " + hooks);
  }
}
