package org.chainmail.device.spare;

import com.google.common.collect.ImmutableSet;
import java.util.List;
import java.util.function.Consumer;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.keys.KeyFinder;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.FetchKeys;
import org.chainmail.wire.relay.RelayFrame;

/** Takes every key that one spare key was given, in every conversation. */
record Recovery(
    Steps steps,
    DeviceStore store,
    ActiveConversations conversations,
    Hash spare,
    WrappingKey secret) {
  private static final String NOTE = "spare-keys-taken";

  /** The relay cuts a list of wraps short at a quarter of a frame. */
  private static final int SURELY_WHOLE_BYTES = Limits.FRAME_BYTES / 5;

  /** The spare keys from which this device has taken all. */
  static List<Hash> taken(DeviceStore store) {
    return store.note(NOTE, Decoder::hashes).orElse(List.of());
  }

  void run(Runnable then) {
    new InBatches(steps, this::takeAll)
        .run(
            store.conversations(),
            partly -> {
              if (partly.isEmpty()) {
                var all = ImmutableSet.<Hash>builder().addAll(taken(store)).add(spare).build();
                store.putNote(NOTE, new Encoder().hashes(all).toBytes());
              }
              then.run();
            });
  }

  private void takeAll(ConversationId id, Consumer<Boolean> then) {
    take(
        id,
        List.of(),
        reply -> {
          if (reply.hasKeys() && reply.getSerializedSize() < SURELY_WHOLE_BYTES) {
            then.accept(true);
          } else {
            take(id, keysOf(id).newestMissing(), _ -> then.accept(false));
          }
        });
  }

  private void take(ConversationId id, List<Hash> epochs, Consumer<RelayFrame> then) {
    FetchKeys.Builder fetch =
        FetchKeys.newBuilder().setConversation(Protos.bytes(id)).setSpareKey(Protos.bytes(spare));
    epochs.forEach(epoch -> fetch.addEpochs(Protos.bytes(epoch)));
    conversations
        .get(id)
        .state
        .requests()
        .ask(
            id.shard(),
            DeviceFrame.newBuilder().setFetchKeys(fetch),
            reply -> {
              keysOf(id).takeAll(spare, secret, reply.getKeys().getWrapsList());
              then.accept(reply);
            });
  }

  private KeyFinder keysOf(ConversationId id) {
    return conversations.get(id).keys;
  }
}
