package org.chainmail.client.content;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceTime;
import org.chainmail.client.Item;
import org.chainmail.client.Summary;
import org.chainmail.client.Unsent;
import org.chainmail.device.content.MessageSource;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/** Reads for another thread than the device's, by waiting for each page. */
final class BlockingSource implements MessageSource {
  private final Device device;
  private final Conversation conversation;
  private CompletableFuture<?> fetch = CompletableFuture.completedFuture(null);

  BlockingSource(Device device, Conversation conversation) {
    this.device = device;
    this.conversation = conversation;
  }

  @Override
  public MessageSource of(ConversationId other) {
    return new BlockingSource(device, device.conversation(other));
  }

  @Override
  public List<ConversationId> parts() {
    return Pages.await(
        device.thread().call(core -> core.conversation(conversation.id()).history().parts()));
  }

  @Override
  public Summary summary() {
    return Pages.await(conversation.summary());
  }

  @Override
  public DeviceTime time() {
    return Pages.await(device.time());
  }

  @Override
  public List<Item> between(long from, long through) {
    return Pages.between(conversation, from, through);
  }

  @Override
  public List<Item> page(long from, long through) {
    return Pages.await(conversation.page(from, through));
  }

  @Override
  public Optional<List<Item>> tryBetween(long from, long through) {
    try {
      return device.isOnline() ? Optional.of(between(from, through)) : Optional.empty();
    } catch (CompletionException e) {
      return Optional.empty();
    }
  }

  @Override
  public void prefetch(long index) {
    if (fetch.isDone() && device.isOnline()) {
      fetch = conversation.from(index, 1);
    }
  }

  @Override
  public List<Unsent> unsent() {
    return Pages.await(conversation.unsent());
  }

  @Override
  public Set<UserId> services() {
    return Pages.await(
        device.thread().call(core -> core.conversation(conversation.id()).history().services()));
  }

  @Override
  public ReadMark readMark() {
    return new ReadMarks(device.thread(), conversation.id()).own();
  }

  @Override
  public boolean addToReadMark(ReadMark more) {
    return Pages.await(
        device.thread().call(core -> core.conversation(conversation.id()).readMarks().add(more)));
  }
}
