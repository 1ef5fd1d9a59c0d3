package org.chainmail.lab.sim.devices;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.crypto.GroupBoxes;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.frames.Protos;
import org.chainmail.lab.chaos.devices.Texts;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Wrap;

/** Every key that has left a device, whether or not the relay stored it: a liar would have. */
public final class SentWraps {
  /**
   * The first time that an epoch's key was sent for a device.
   *
   * @param knowingly whether the sender then knew that device to be revoked
   */
  public record Sent(long atMillis, boolean knowingly) {}

  public record Sealed(String send, Hash epoch, long base, long atMillis) {}

  private final SetMultimap<ConversationId, Sealed> sealed = LinkedHashMultimap.create();

  private final Table<Hash, Hash, Sent> byEpochAndDevice = HashBasedTable.create();
  private final SetMultimap<Hash, Wrap> byEpoch = LinkedHashMultimap.create();
  private final Map<ByteString, WrappingKey> secrets = new HashMap<>();

  /** So that it can tell whom a key reaches through a group's key. */
  void onEnrolled(Certificate device, WrappingKey key) {
    secrets.put(Protos.bytes(device.id()), key);
  }

  /** The messages that left for a conversation, whether or not they landed. */
  public Set<Sealed> sealedFor(ConversationId id) {
    return sealed.get(id);
  }

  void onSent(DeviceFrame frame, long atMillis, Set<Hash> revoked) {
    if (frame.hasAppend()) {
      noteEntries(frame.getAppend(), atMillis);
    }
    List<Wrap> wraps =
        frame.hasGrant() ? frame.getGrant().getWrapsList() : frame.getAppend().getWrapsList();
    for (Wrap wrap : wraps) {
      Hash epoch = Protos.hash(wrap.getEpoch());
      boolean isNew = byEpoch.put(epoch, wrap);
      for (Hash device : isNew ? reachedBy(wrap, frame) : List.<Hash>of()) {
        byEpochAndDevice
            .row(epoch)
            .putIfAbsent(device, new Sent(atMillis, revoked.contains(device)));
      }
    }
  }

  private void noteEntries(Append run, long atMillis) {
    ConversationId id = Protos.conversation(run.getConversation());
    for (Entry entry : Protos.entries(id, run.getEntriesList())) {
      Optional.ofNullable(MessageBody.sendId(entry))
          .flatMap(Texts::nameOf)
          .ifPresent(
              send ->
                  sealed.put(
                      id,
                      new Sealed(
                          send, entry.header().epoch(), entry.header().base().index(), atMillis)));
    }
  }

  private List<Hash> reachedBy(Wrap wrap, DeviceFrame frame) {
    Hash named = Protos.hash(wrap.getDevice());
    if (!named.equals(Hash.ZERO)) {
      return List.of(named);
    }
    ConversationId id = Protos.conversation(frame.getAppend().getConversation());
    GroupBoxes boxes = GroupBoxes.decode(wrap.getSealed().toByteArray()).orElseThrow();
    return byEpoch.get(boxes.upload()).stream()
        .filter(
            groupKey ->
                Optional.ofNullable(secrets.get(groupKey.getDevice()))
                    .flatMap(secret -> secret.unwrap(id, groupKey.getSealed().toByteArray()))
                    .flatMap(group -> boxes.open(group.key(), Protos.hash(wrap.getEpoch())))
                    .isPresent())
        .map(groupKey -> Protos.hash(groupKey.getDevice()))
        .toList();
  }

  public Optional<Sent> first(Hash epoch, Hash device) {
    return Optional.ofNullable(byEpochAndDevice.get(epoch, device));
  }
}
