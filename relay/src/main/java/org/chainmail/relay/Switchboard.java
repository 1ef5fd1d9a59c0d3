package org.chainmail.relay;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import org.chainmail.consensus.Cluster;
import org.chainmail.protocol.Level;
import org.chainmail.relay.gateway.Gateway;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.shard.Shards;

/** Hands what the cluster reports to the node's gateway or to its shards. */
public record Switchboard(Gateway gateway, Shards shards, Consumer<Throwable> stopNode)
    implements Cluster.Listener {
  /** What a later gateway passes on must not reach a log, where replicas would refuse it. */
  private static final Parser<PeerMessage> KNOWN_FIELDS =
      DiscardUnknownFieldsParser.wrap(PeerMessage.parser());

  @Override
  public void onMessage(String node, ByteBuffer bytes) {
    int size = bytes.remaining();
    PeerMessage message;
    try {
      message = KNOWN_FIELDS.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("node " + node + " sent a message that does not parse", e);
    }
    handle(node, message, size);
  }

  /** The gateway has left out the fields that it does not know. */
  @Override
  public void onOwnMessage(String self, MessageLite message) {
    handle(self, (PeerMessage) message, message.getSerializedSize());
  }

  private void handle(String node, PeerMessage message, int size) {
    int shard = message.getShard();
    switch (message.getKindCase()) {
      case SIGNED_LEVEL -> gateway.onSignedLevel(message.getSignedLevel());
      case REVOCATIONS_WANTED -> gateway.onRevocationsWanted(node, message.getRevocationsWanted());
      case REVOCATIONS -> gateway.onOverheard(message.getRevocations());
      case FORWARDED -> shards.onForwarded(node, shard, message.getForwarded());
      case PRESENCE -> shards.onPresence(node, message.getPresence());
      case DISK_SPACE -> shards.onDiskSpace(node, shard, message.getDiskSpace());
      case SALVAGED -> shards.onSalvaged(node, shard, message.getSalvaged());
      case SALVAGE_TAKEN -> shards.onSalvageTaken(shard, message.getSalvageTaken());
      case FOLLOW -> shards.onFollow(node, shard, message.getFollow());
      case RESUME -> shards.onResume(node, shard, message.getResume());
      case RESUMED -> gateway.onResumed(shard, message.getResumed(), size);
      case PROBE -> shards.onProbe(node, shard, message.getProbe());
      case ECHO -> gateway.onEcho(shard, message.getEcho());
      case REPLY -> gateway.onReply(message, size);
      case FILE_ANSWER -> gateway.onFileAnswer(message.getFileAnswer());
      case FOLLOWING -> gateway.onFollowing(node, shard, message.getFollowing());
      case PUSHES -> gateway.onPushes(node, message, size);
      case NOT_LEADING -> gateway.onNotLeading(node, shard);
      case KIND_NOT_SET -> {} // From a later release, during a rolling upgrade.
    }
  }

  @Override
  public void onLinkUp(String node) {
    gateway.onLinkUp(node);
  }

  @Override
  public void onLinkDown(String node) {
    gateway.onLinkDown(node);
    shards.onLinkDown(node);
  }

  @Override
  public void onLeader(int shard, String node) {
    gateway.onLeader(shard, node);
  }

  @Override
  public void onSilence() {
    gateway.relieveOthers();
  }

  @Override
  public long backlogNanos() {
    return gateway.backlogNanos();
  }

  @Override
  public void onMapChange() {
    gateway.onMapChange();
  }

  @Override
  public Optional<String> filesProblem() {
    return gateway.filesProblem();
  }

  @Override
  public Optional<String> whyCutOff() {
    return gateway.whyNotFollowing();
  }

  @Override
  public Level level() {
    return gateway.level();
  }

  @Override
  public long floorBytes() {
    return shards.floorBytes();
  }

  @Override
  public void onFatal(Throwable cause) {
    stopNode.accept(cause);
  }
}
