package org.chainmail.frames.push;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Statement;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.RelayFrame;

/** The long form of a short push, not yet verified, and the tip that it leaves. */
public record Expansion(PushExpander.Context context, RelayFrame frame, byte[] tip) {
  private record Tip(ConversationId conversation, Head head, Hash epoch, Hash checkpoint) {
    static Tip read(Decoder in) {
      return new Tip(ConversationId.read(in), Head.read(in), in.hash(), in.hash());
    }

    byte[] encode() {
      Encoder out = conversation.write(new Encoder(Layout.TIP_BYTES));
      return head.write(out).hash(epoch).hash(checkpoint).toBytes();
    }
  }

  /** Reads all that follows the context. Throws {@link MalformedException} too. */
  public static Expansion of(PushExpander.Context context, CodedInputStream in) throws IOException {
    Tip tip = Decoder.whole(context.tip(), "tip", Tip::read);
    Delivery.Builder delivery =
        Delivery.newBuilder()
            .setConversation(Protos.bytes(tip.conversation))
            .setIndex(tip.head.index() + 1)
            .setPrevious(Protos.bytes(tip.head.hash()));
    Tip last = readEntries(in, tip, context.sender(), delivery);
    Hash checkpoint = hashOr(in, in.readRawByte(), tip.checkpoint);
    Statement statement = new Statement(tip.conversation, last.head, hash(in), checkpoint);
    int position = in.readUInt32();
    int batchSize = in.readUInt32();
    byte[] path = in.readByteArray();
    Encoder receipt = new Encoder(Receipt.FIXED_BYTES + path.length + context.node().length);
    statement.write(receipt.version()).u32(position).u32(batchSize);
    receipt.u32(path.length / Hash.BYTES).raw(path).raw(context.node());
    receipt.raw(in.readRawBytes(Layout.SIGNATURE_BYTES));
    if (!in.isAtEnd()) {
      throw new MalformedException("a short push has bytes left over");
    }
    delivery.setReceipt(Protos.bytes(receipt.toBytes())).setHead(last.head.index());
    return new Expansion(
        context,
        RelayFrame.newBuilder().setDelivery(delivery).build(),
        new Tip(tip.conversation, last.head, last.epoch, checkpoint).encode());
  }

  /** Gives the last one's head, and what it cites. */
  private static Tip readEntries(CodedInputStream in, Tip tip, byte[] sender, Delivery.Builder into)
      throws IOException {
    int count = in.readUInt32();
    MalformedException.requireAtMost(count, Layout.MOST_ENTRIES, "a short push's count of entries");
    List<Head> heads = new ArrayList<>(List.of(tip.head));
    Hash epoch = tip.epoch;
    Hash checkpoint = tip.checkpoint;
    Head base = tip.head;
    for (int i = 0; i < count; i++) {
      int gives = in.readRawByte();
      long seq = in.readUInt64();
      int kind = in.readRawByte();
      long unseen = Protos.index(in.readUInt64());
      epoch = hashOr(in, gives & Layout.NEW_EPOCH, epoch);
      Head implied = unseen <= i ? heads.get(i - (int) unseen) : base;
      long baseIndex = heads.getLast().index() - unseen;
      base = new Head(baseIndex, hashOr(in, gives & Layout.NEW_BASE, implied.hash()));
      checkpoint = hashOr(in, gives & Layout.NEW_CHECKPOINT, checkpoint);
      byte[] body = in.readByteArray();
      sender = (gives & Layout.NEW_SENDER) == 0 ? sender : in.readByteArray();
      Encoder entry = new Encoder(Entry.FIXED_BYTES + body.length + sender.length);
      base.write(entry.u8(1).u64(seq).u8(kind).hash(epoch)).hash(checkpoint).bool(true).blob(body);
      byte[] encoded = entry.raw(sender).raw(in.readRawBytes(Layout.SIGNATURE_BYTES)).toBytes();
      into.addEntries(Protos.bytes(encoded));
      heads.add(Entry.decode(tip.conversation, encoded).headAfter(heads.getLast()));
    }
    return new Tip(tip.conversation, heads.getLast(), epoch, checkpoint);
  }

  private static Hash hashOr(CodedInputStream in, int given, Hash implied) throws IOException {
    return given == 0 ? implied : hash(in);
  }

  private static Hash hash(CodedInputStream in) throws IOException {
    return Hash.of(in.readRawBytes(Hash.BYTES));
  }
}
