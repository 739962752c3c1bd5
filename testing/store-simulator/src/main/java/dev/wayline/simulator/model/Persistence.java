package dev.wayline.simulator.model;

import org.jspecify.annotations.Nullable;

/** Receives every change of a store, in the order in which the changes are applied. */
public interface Persistence {
  /** Keeps each body as it was received. */
  Persistence NONE =
      new Persistence() {
        @Override
        public Body recordPut(ObjectSummary object, Body body, @Nullable Body replaced) {
          body.retain();
          return body;
        }

        @Override
        public void recordDelete(Body deleted) {}
      };

  /**
   * Returns a new reference to a body with the content of {@code body}, for the store to keep.
   *
   * @param replaced what this method returned for the version that is replaced, if there is one
   */
  Body recordPut(ObjectSummary object, Body body, @Nullable Body replaced);

  /** Records the deletion of the object for which {@link #recordPut} returned {@code deleted}. */
  void recordDelete(Body deleted);
}
