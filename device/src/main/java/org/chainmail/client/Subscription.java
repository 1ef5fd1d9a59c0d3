package org.chainmail.client;

/** Close it to stop the calls. */
public interface Subscription extends AutoCloseable {
  @Override
  void close();
}
