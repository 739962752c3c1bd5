package competitors;

/** One peer's share of the job cycle. Constructors connect and load the initial data. */
interface Workload {
  String HOST = "127.0.0.1";
  int MESSAGE_BYTES = 256;
  int MESSAGES_PER_CYCLE = 5;

  /** Creates the state of one closed-loop client, such as its connection or session. */
  Worker newWorker(int index) throws Exception;

  /** Compares the servers' final state with the cycles completed; throws on any mismatch. */
  String verify(long cycles) throws Exception;

  @FunctionalInterface
  interface Worker extends AutoCloseable {
    /** Runs one cycle or one batch, and returns the cycle count: 0 if every lease was taken. */
    int runCycles() throws Exception;

    @Override
    default void close() throws Exception {}
  }
}
