package org.chainmail.client.content;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Patience;
import org.chainmail.device.content.MessageSource;

/** Reads a conversation by position, fetching what the device lacks. Every call blocks. */
public final class Pages {
  /** The most to read in one go, so that the device's thread is never held for long. */
  public static final int ENTRIES = MessageSource.PAGE_ENTRIES;

  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private Pages() {}

  public static List<Item> between(Conversation conversation, long from, long through) {
    if (through < from) {
      return List.of();
    }
    return await(conversation.from(from, Math.toIntExact(through - from + 1))).stream()
        .filter(item -> item.index() <= through)
        .toList();
  }

  public static List<Message> messages(Conversation conversation, long from, long through) {
    return Item.messagesIn(between(conversation, from, through));
  }

  /** As {@link #messages}, for a range of any size: it holds one page at a time. */
  public static Iterable<Message> eachMessage(Conversation conversation, long from, long through) {
    return () ->
        Stream.iterate(
                await(conversation.page(from, through)),
                page -> !page.isEmpty(),
                page -> await(conversation.page(page.getLast().index() + 1, through)))
            .flatMap(page -> Item.messagesIn(page).stream())
            .iterator();
  }

  public static Optional<Message> messageAt(Conversation conversation, long index) {
    return index < 0 ? Optional.empty() : messages(conversation, index, index).stream().findFirst();
  }

  /** The library would itself wait for as long as the device is offline. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      if (Patience.finishes(future, PATIENCE)) {
        return future.join();
      }
      throw new CompletionException(
          new TimeoutException("The relay did not answer within " + PATIENCE.toSeconds() + " s."));
    } catch (ExecutionException e) {
      throw new CompletionException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    }
  }
}
