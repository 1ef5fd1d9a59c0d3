package org.chainmail.device.conversation;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.NewConversation;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.directory.ArchiveLookups;
import org.chainmail.device.directory.AuthorityClock;
import org.chainmail.device.directory.DirectoryLookups;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.link.RelayConnection;
import org.chainmail.device.link.RelayNodes;
import org.chainmail.device.sending.Founding;
import org.chainmail.device.sending.SoleFoundings;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;

/** Picks the shard of a new conversation, and queues its first entry. */
public record Founder(
    Certificate self,
    Steps steps,
    ActiveConversations conversations,
    Readiness readiness,
    RelayConnection relay,
    RelayNodes nodes,
    DirectoryLookups directory,
    Revocations revocations,
    ArchiveLookups archives,
    AuthorityClock clock) {
  public void found(NewConversation conversation, SendId send, SendWatcher watcher) {
    found(Founding.of(conversation, self, steps.secrets()), send, watcher);
  }

  /**
   * It is queued once the device has been connected. The watcher then hears the conversation's id.
   */
  public void found(Founding founding, SendId send, SendWatcher watcher) {
    // Rival successors must meet in one shard, which then takes only the first.
    Optional<Hash> rivalry = founding.draft().predecessor().map(it -> it.conversation().founding());
    found(founding, () -> shardFor(rivalry), send, watcher, _ -> {});
  }

  /** It lands only if no other has for the same two parties, whose foundings meet in one shard. */
  void foundSole(NewConversation conversation, SoleFoundings.Claim claim, SendWatcher watcher) {
    List<UserId> parties = Stream.of(self.subject(), claim.other()).sorted().toList();
    Optional<Hash> rivalry =
        Optional.of(Hash.digest(new Encoder().list(parties, UserId::write).toBytes()));
    found(
        Founding.of(conversation, self, steps.secrets()),
        () -> claim.other().isRole() ? unlessDown(shardFor(rivalry)) : shardFor(rivalry),
        SendId.random(steps.secrets()),
        watcher,
        id -> SoleFoundings.put(id, claim, conversations.get(id).state.store()));
  }

  private void found(
      Founding founding,
      Supplier<OptionalInt> shard,
      SendId send,
      SendWatcher watcher,
      Consumer<ConversationId> onQueued) {
    Runnable queue = () -> queue(founding, shard.get(), send, watcher).ifPresent(onQueued);
    Runnable fetchAndQueue = () -> onceNoneIsOnlyArchived(founding, queue);
    readiness.whenClusterKnown(
        () -> {
          // A founding record carries revocations and can never change, so it is worth a fresh
          // list.
          if (relay.isOnline() && !revocations.isCurrent(clock.nowMillis())) {
            directory.lookUp(Set.of(), _ -> fetchAndQueue.run());
          } else {
            fetchAndQueue.run();
          }
        });
  }

  /**
   * A relay that withheld an admin's revocation could otherwise give that device an admin's rights.
   */
  private void onceNoneIsOnlyArchived(Founding founding, Runnable then) {
    List<UserId> needed =
        founding.draft().members().stream()
            .filter(seat -> seat.admin() || relay.isOnline())
            .map(Control.Seat::user)
            .toList();
    if (revocations.hasAllOf(needed)) {
      then.run();
    } else {
      archives.afterAnswer(() -> onceNoneIsOnlyArchived(founding, then));
    }
  }

  private OptionalInt shardFor(Optional<Hash> rivalry) {
    return rivalry.isPresent()
        ? nodes.pickShard(count -> Math.floorMod(rivalry.get().a(), count))
        : nodes.pickAdvisedShard(count -> steps.chance().nextInt(count));
  }

  /** A call had better start a second conversation with its role than wait. */
  private OptionalInt unlessDown(OptionalInt usual) {
    OptionalInt live =
        IntStream.range(0, nodes.shards())
            .filter(it -> !nodes.isClosed(it) && !readiness.seemsDown(it))
            .findFirst();
    return usual.isPresent() && readiness.seemsDown(usual.getAsInt()) && live.isPresent()
        ? live
        : usual;
  }

  private Optional<ConversationId> queue(
      Founding founding, OptionalInt shard, SendId send, SendWatcher watcher) {
    if (shard.isEmpty()) {
      String why = "the relay takes no new conversations until its operator adds shards";
      steps.afterCommit(() -> watcher.onFailed(new ChainmailException(why)));
      return Optional.empty();
    }
    List<Revocation> carried = revocations.ofNewcomers(founding.draft().members(), Access.NONE);
    return Optional.of(queue(founding, carried, shard.getAsInt(), send, watcher));
  }

  public ConversationId queue(
      Founding founding, List<Revocation> carried, int shard, SendId send, SendWatcher watcher) {
    Control.Found first = founding.draft().with(carried);
    ActiveConversation conversation =
        conversations.review(ConversationId.foundedBy(shard, first.encode()));
    ConversationState state = conversation.state;
    Keyring.Opener founder = new Keyring.Opener(state.user(), state.device(), 0);
    state.put(
        state
            .view()
            .with(Keyring.of(founding.title(), founding.key(), founder, steps.wallMillis())));
    conversation
        .outbox()
        .enqueue(send, new Outgoing.Change(first), SendOptions.DEFAULT.expiry(), watcher);
    return state.id();
  }
}
