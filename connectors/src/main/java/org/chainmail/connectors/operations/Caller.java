package org.chainmail.connectors.operations;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** The command that has opened a device: how long it waits, and how it words what goes wrong. */
public interface Caller {
  UserId user();

  Duration patience();

  /** Whether the condition came to hold within its patience. */
  boolean waitsUntil(BooleanSupplier condition);

  /** For work that needs the relay, and that leaves nothing behind if it is abandoned. */
  <T> T await(CompletableFuture<T> work) throws InterruptedException, ExecutionException;

  /** Whether the device caught up. It waits for as long as entries keep arriving. */
  boolean catchesUp(Conversation conversation) throws InterruptedException, ExecutionException;

  void awaitConnection(Device device);

  void awaitConnectionOr(Device device, String consequence);

  String noAnswer();

  /** What no amount of waiting for the network will mend. */
  Optional<String> lastingTrouble();

  boolean hasStopped();

  /** Whether nobody takes its output any more. */
  boolean isUnheard();

  /** To a person, apart from what programs parse. */
  void tell(String message);

  String explain(Throwable failure);

  /** Who will not get what is written there. */
  List<String> cautionsAbout(Conversation conversation);

  /** Throws if the device would forget an id. */
  void requireMemoryFor(@Nullable String id);

  /** What to report of a send as the command ends. */
  Outcome asLeft(Send send, Outcome outcome);
}
