package org.chainmail.device;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.DeviceListener;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.directory.RevocationWatch;
import org.chainmail.device.host.Callback;
import org.chainmail.device.link.RelayConnection;
import org.chainmail.device.sending.Outbox;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Revocation;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.relay.ConversationHead;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.Heads;
import org.chainmail.wire.relay.RelayFrame;

/** Passes each frame from the relay, and each change in the device's lot, to whom it concerns. */
record Dispatcher(DeviceParts parts)
    implements Steps.Hooks, RelayConnection.Events, RevocationWatch.Events {
  @Override
  public void onFrame(RelayFrame frame) {
    if (frame.getRequest() != 0 && parts.requests.onReply(frame)) {
      return;
    }
    switch (frame.getKindCase()) {
      case DELIVERY -> {
        if (frame.getRequest() == 0) {
          onPush(frame.getDelivery());
        }
      }
      case OFFER -> named(frame.getOffer().getConversation()).outbox().onOffer(frame.getOffer());
      case REJECTED ->
          named(frame.getRejected().getConversation()).outbox().onRejected(frame.getRejected());
      case HEADS -> onHeads(frame.getHeads(), frame.getRequest());
      case DIRECTORY -> {
        if (parts.directory.certified(frame.getDirectory()).stream()
            .anyMatch(Certificate::isSpareKey)) {
          parts.spareKeys.refresh();
        }
        parts.levels.onPush(frame.getDirectory().getRevocationsList());
        parts.decrees.learn(frame.getDirectory());
        parts.serviceAccounts.learn(frame.getDirectory());
        parts.attention.onPush(frame.getDirectory());
        parts.revocationWatch.onPush(frame.getDirectory());
      }
      case RETRY -> onRetry(frame.getRetry().getShard());
      case RESYNC -> onResync(frame.getResync().getShardsList());
      case WELCOME -> parts.sync.onClusterChanged();
      case KEYS ->
          parts.conversations.pushedWraps.add(
              frame.getKeys().getWrapsList(), parts.setup.signer().certificate().id());
      case KEYS_WANTED ->
          named(frame.getKeysWanted().getConversation()).onWanted(frame.getKeysWanted());
      case KEYS_GRANTED -> named(frame.getKeysGranted().getConversation()).keys.fetchAgain();
      default -> {} // A late reply, or a push that a later release understands.
    }
  }

  private ActiveConversation named(ByteString id) {
    return parts.conversations.get(Protos.conversation(id));
  }

  private void onPush(Delivery delivery) {
    ActiveConversation conversation = named(delivery.getConversation());
    conversation.onPush(delivery);
    // What a colleague hands back may end short of what this device holds, or now can verify.
    if (conversation.state.isRestored()) {
      parts
          .background
          .handBack()
          .onRelayBehind(conversation.state.id(), Protos.index(delivery.getHead()));
    }
  }

  private void onHeads(Heads heads, int request) {
    for (ConversationHead head : heads.getHeadsList()) {
      ConversationId id = Protos.conversation(head.getConversation());
      parts.firstFetch.inTurn(id, head.getAge(), () -> onListed(id, head));
    }
    parts.sync.onHeads(heads, request);
    if (parts.sync.isSynced(heads.getShard())) {
      inShard(heads.getShard())
          .forEach(
              each -> {
                each.keys.onSynced();
                each.review();
              });
    }
  }

  private void onListed(ConversationId id, ConversationHead head) {
    long stored = parts.conversations.headIndex(id);
    long listed = Protos.index(head.getIndex());
    if (listed > parts.listeners.toldThrough(id, stored)) {
      parts.conversations.review(id).gap.hint(listed);
    } else if (listed < stored) {
      ActiveConversation ahead = parts.conversations.get(id);
      ahead.state.showReceipt();
      ahead.gap.refresh(); // A push may have overtaken the listing, and a read will tell.
      parts.background.handBack().onRelayBehind(id, listed);
    }
    if (head.getKeysWanted()) {
      parts.conversations.get(id).keys.fetchAgain();
    }
  }

  private void onResync(List<Integer> shards) {
    parts.sync.onResync(shards);
    if (shards.stream().anyMatch(parts.nodes::isClosed)) {
      checkGivenFiles();
    }
  }

  private void checkGivenFiles() {
    if (parts.decrees.noticesVersion() > 0) {
      parts.background.handBack().checkGivenFiles();
    }
  }

  private void onRetry(int shard) {
    parts.requests.onRetry(shard);
    parts.sync.onRetry(shard);
    inShard(shard).forEach(each -> each.outboxInUse().ifPresent(Outbox::repeat));
  }

  private Stream<ActiveConversation> inShard(int shard) {
    return parts.conversations.stream().filter(each -> each.state.id().shard() == shard);
  }

  @Override
  public void onConnected() {
    parts.requests.onConnected();
    lookUpNews();
    parts.conversations.reviewAll();
    repeatAndSync();
    catchUp();
  }

  @Override
  public void onSwitched() {
    parts.requests.onConnected();
    repeatAndSync();
  }

  @Override
  public void onSettled() {
    lookUpNews();
    parts.conversations.reviewAll();
    catchUp();
  }

  private void lookUpNews() {
    parts.attention.tellRelay();
    parts.directory.onConnected(
        parts.user(),
        own -> {
          parts.revocationWatch.onRelayAnswered();
          parts.spareKeys.onListed(own);
        });
    parts.revocationWatch.onConnected();
  }

  private void repeatAndSync() {
    parts.conversations.stream().forEach(each -> each.outboxInUse().ifPresent(Outbox::repeat));
    parts.sync.onConnected();
  }

  private void catchUp() {
    parts.readiness.onConnected();
    parts.readiness.whenCaughtUp(parts.background::sweep);
    checkGivenFiles();
    parts.listeners.tell(listener -> listener.onConnection(true));
  }

  @Override
  public void onDisconnected() {
    parts.revocationWatch.onDisconnected();
    parts.conversations.reviewAll();
    parts.listeners.tell(listener -> listener.onConnection(false));
  }

  @Override
  public void onStranded() {
    parts.askAuthority(
        AuthorityRequest.newBuilder().setDirections(true),
        Callback.of(
            reply -> parts.nodes.learnDirections(reply.getEnrolled().getRelaysList()), _ -> {}));
  }

  @Override
  public boolean isWaiting() {
    return !parts.conversations.sending().isEmpty()
        || !parts.requests.isIdle()
        || parts.readiness.isWaiting();
  }

  @Override
  public Level supportedLevel() {
    return parts.setup.supported();
  }

  @Override
  public Optional<Revocation> signedLevelAbove(Level known) {
    return parts.revocations.signedLevelAbove(known);
  }

  @Override
  public void onUsable() {
    parts.conversations.reviewAll();
  }

  @Override
  public void onWarningChanged() {
    parts
        .store
        .conversations()
        .forEach(id -> parts.listeners.tell(listener -> listener.onChanged(id)));
  }

  @Override
  public void beforeCommit() {
    parts.succession.check();
    parts.relay.watch();
    parts.steps.runQueued(); // It may have given the connection up.
    parts.firstFetch.check();
    parts.readiness.check();
    parts.steps.runQueued(); // And whoever was waiting may have more to do.
    parts.conversations.save();
  }

  @Override
  public void onFailure() {
    if (parts.relay.isOnline()) {
      parts.listeners.tell(listener -> listener.onConnection(false));
    }
    parts.release(parts.steps.ending().map(ChainmailException::getMessage).orElseThrow());
    parts.listeners.tell(DeviceListener::onStopped);
  }
}
