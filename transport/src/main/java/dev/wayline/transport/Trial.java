package dev.wayline.transport;

import java.util.Arrays;

/** Settings that change every few seconds within one run, in all servers at once. */
public final class Trial {
  private static final int PERIOD_MILLIS = 3000;
  private static final int[][] MODES =
      Arrays.stream(System.getProperty("wayline.trial", "6:1:1:1:0").split(","))
          .map(mode -> Arrays.stream(mode.split(":")).mapToInt(Integer::parseInt).toArray())
          .toArray(int[][]::new);

  private Trial() {}

  /** 0: tick in ms; 1: client interval (0 none, 1 the log's, else ms); 2: alignment; 3: peers. */
  public static int getSetting(int index) {
    return MODES[(int) (System.currentTimeMillis() / PERIOD_MILLIS % MODES.length)][index];
  }
}
