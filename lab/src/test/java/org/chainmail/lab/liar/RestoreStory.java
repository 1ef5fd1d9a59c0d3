package org.chainmail.lab.liar;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.Lookup;
import org.chainmail.wire.relay.RelayFrame;

/** The verbs for a restore that the authority has truly announced. */
abstract class RestoreStory extends Story {
  /** Says that the ward's shard goes on in the next, and tells these devices. */
  RestoreNotice announceRestore(Device... told) throws IOException {
    return announceRestore(Map.of(ward.shard(), shardAfter(1)), told);
  }

  RestoreNotice announceRestore(Map<Integer, Integer> successors, Device... told)
      throws IOException {
    hospital.authority().announceRestore(successors);
    Directory decrees =
        hospital.authority().directory().lookup(Lookup.newBuilder().setDecrees(true).build());
    for (Device device : told) {
      relay.send(device.user(), RelayFrame.newBuilder().setDirectory(decrees).build());
      eventually().until(() -> summary(device).restore().isPresent());
    }
    return decrees.getRestoreNoticesList().stream()
        .map(encoded -> RestoreNotice.decode(encoded.toByteArray()))
        .filter(notice -> notice.shard() == ward.shard())
        .findAny()
        .orElseThrow();
  }

  int shardAfter(int steps) {
    return (ward.shard() + steps) % 4;
  }

  Branch successorBy(Forger founder, Branch old) throws IOException {
    return successorBy(founder, old, announceRestore());
  }

  Branch successorBy(Forger founder, Branch old, RestoreNotice notice) {
    List<Control.Seat> seats =
        old.state().access().members().entrySet().stream()
            .map(each -> new Control.Seat(each.getKey(), each.getValue().admin()))
            .toList();
    Control.Found found =
        new Control.Found(
            seats,
            EpochKey.generate(Entropy.SOURCE).commitment(),
            new byte[0],
            Optional.of(
                new Control.Predecessor(ward, old.state().head(), Hash.ZERO, Optional.of(notice))));
    return founder.post(
        Branch.empty(ConversationId.foundedBy(notice.successorShard(), found.encode())), found);
  }

  ConversationId lead(Device device, Branch next) {
    relay.show(next);
    eventually().until(() -> summary(device).successor().equals(Optional.of(next.conversation())));
    return next.conversation();
  }

  Conversation inSuccessor(Device device) {
    eventually().until(() -> summary(device).successor().isPresent());
    return device.conversation(summary(device).successor().orElseThrow());
  }

  /** The messages of both parts, once the device has all that the relay has. */
  List<Message> history(Device device) {
    return Stream.of(in(device), inSuccessor(device))
        .flatMap(
            part -> {
              get(part.catchUp());
              return Item.messagesIn(get(part.from(0, 100))).stream();
            })
        .toList();
  }

  static void goOffline(Device device) {
    device.suspend();
    eventually().until(() -> !device.isOnline());
  }
}
