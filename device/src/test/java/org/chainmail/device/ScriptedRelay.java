package org.chainmail.device;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Verdict;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.Chunk;
import org.chainmail.wire.relay.ConversationHead;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.Done;
import org.chainmail.wire.relay.Grant;
import org.chainmail.wire.relay.Heads;
import org.chainmail.wire.relay.Keys;
import org.chainmail.wire.relay.KeysGranted;
import org.chainmail.wire.relay.KeysWanted;
import org.chainmail.wire.relay.Lookup;
import org.chainmail.wire.relay.Offer;
import org.chainmail.wire.relay.Read;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Wrap;

/** A relay of one shard that keeps the rules, until a test tells it not to. */
final class ScriptedRelay {
  /** Sends a frame to those of the connected devices that match. */
  interface Outlet {
    void push(Predicate<Certificate> to, RelayFrame.Builder frame);
  }

  private static final class StoredHistory {
    final List<ChainState> states = new ArrayList<>();
    final List<ByteString> entries = new ArrayList<>();
    final List<Wrap> wraps = new ArrayList<>();
    long lastAppend;

    ChainState newest() {
      return states.getLast();
    }

    Hash hashAt(long index) {
      return index < 0 ? Hash.ZERO : states.get((int) index).head().hash();
    }
  }

  /** What it gives for any digest. */
  static final byte[] CHUNK = {1};

  final List<Certificate> enrolled = new ArrayList<>();

  /** All that devices have sent. */
  final List<DeviceFrame> received = new ArrayList<>();

  /** Frames that match are lost on their way to the relay. */
  Predicate<DeviceFrame> loses = _ -> false;

  private final TestAuthority authority;
  private final Signer node;
  private final Outlet outlet;
  private final LongSupplier wallMillis;
  private final Map<ConversationId, StoredHistory> histories = new LinkedHashMap<>();
  private long appends;

  ScriptedRelay(TestAuthority authority, Outlet outlet, LongSupplier wallMillis) {
    this.authority = authority;
    this.outlet = outlet;
    this.wallMillis = wallMillis;
    node = authority.newServer(Role.RELAY, "n1");
  }

  long head(ConversationId id) {
    return history(id).entries.size() - 1L;
  }

  /** Takes back its newest entry, so that the next one forks the history. */
  void forgetNewest(ConversationId id) {
    history(id).states.removeLast();
    history(id).entries.removeLast();
  }

  void onFrame(Certificate from, DeviceFrame frame) {
    received.add(frame);
    if (loses.test(frame)) {
      return;
    }
    RelayFrame.Builder reply = RelayFrame.newBuilder().setRequest(frame.getRequest());
    switch (frame.getKindCase()) {
      case APPEND -> {
        append(from, frame.getAppend());
        return;
      }
      case READ -> {
        Read read = frame.getRead();
        ConversationId id = Protos.conversation(read.getConversation());
        reply.setDelivery(
            delivery(
                id, read.getIndex(), Math.min(head(id), read.getIndex() + read.getLimit() - 1)));
      }
      case SYNC -> reply.setHeads(heads(from.subject()));
      case LOOKUP -> reply.setDirectory(directory(frame.getLookup()));
      case FETCH_KEYS ->
          reply.setKeys(
              Keys.newBuilder()
                  .addAllWraps(
                      history(Protos.conversation(frame.getFetchKeys().getConversation()))
                          .wraps
                          .stream()
                          .filter(wrap -> Protos.hash(wrap.getDevice()).equals(from.id()))
                          .toList()));
      case WANT_KEYS ->
          outlet.push(
              _ -> true,
              RelayFrame.newBuilder()
                  .setKeysWanted(
                      KeysWanted.newBuilder()
                          .setConversation(frame.getWantKeys().getConversation())
                          .setCertificate(Protos.bytes(from.encode()))
                          .addAllEpochs(frame.getWantKeys().getEpochsList())));
      case GET_CHUNK -> reply.setChunk(Chunk.newBuilder().setData(ByteString.copyFrom(CHUNK)));
      case GRANT -> grant(frame.getGrant());
      default -> {}
    }
    outlet.push(
        from::equals,
        reply.getKindCase() == RelayFrame.KindCase.KIND_NOT_SET
            ? reply.setDone(Done.getDefaultInstance())
            : reply);
  }

  private void grant(Grant grant) {
    history(Protos.conversation(grant.getConversation())).wraps.addAll(grant.getWrapsList());
    outlet.push(
        device ->
            grant.getWrapsList().stream()
                .anyMatch(wrap -> Protos.hash(wrap.getDevice()).equals(device.id())),
        RelayFrame.newBuilder()
            .setKeysGranted(KeysGranted.newBuilder().setConversation(grant.getConversation())));
  }

  private void append(Certificate from, Append run) {
    ConversationId id = Protos.conversation(run.getConversation());
    StoredHistory history = history(id);
    ChainState before = history.states.isEmpty() ? ChainState.empty(id) : history.newest();
    List<Entry> entries =
        run.getEntriesList().stream().map(bytes -> Entry.decode(id, bytes.toByteArray())).toList();
    Header first = entries.getFirst().header();
    if (first.seq() <= before.lastSeq(from.id())) {
      outlet.push(
          from::equals,
          RelayFrame.newBuilder().setDelivery(delivery(id, first.base().index() + 1, head(id))));
    } else if (!Protos.headBefore(run.getIndex(), run.getPrevious()).equals(before.head())) {
      outlet.push(
          from::equals,
          RelayFrame.newBuilder()
              .setOffer(
                  Offer.newBuilder()
                      .setConversation(run.getConversation())
                      .setSeq(first.seq())
                      .setIndex(head(id) + 1)
                      .setPrevious(Protos.bytes(before.head().hash()))));
    } else {
      ChainState state = before;
      for (Entry entry : entries) {
        state =
            ((Verdict.Extends) ChainRules.extend(state, entry, history::hashAt, authority.trust()))
                .state();
        history.states.add(state);
      }
      history.entries.addAll(run.getEntriesList());
      history.wraps.addAll(run.getWrapsList());
      history.lastAppend = ++appends;
      Predicate<Certificate> members =
          device ->
              before.access().isMember(device.subject())
                  || history.newest().access().isMember(device.subject());
      long next = run.getIndex();
      if (first.kind() == Kind.MEMBERS && entries.size() > 1) {
        // As a relay does, since whoever it removes is owed no more.
        outlet.push(
            members, RelayFrame.newBuilder().setDelivery(delivery(id, next, next).setHead(next)));
        next++;
      }
      outlet.push(members, RelayFrame.newBuilder().setDelivery(delivery(id, next, head(id))));
    }
  }

  private Delivery.Builder delivery(ConversationId id, long from, long through) {
    StoredHistory history = history(id);
    long first = Math.min(from, through + 1);
    return Delivery.newBuilder()
        .setConversation(Protos.bytes(id))
        .setIndex(first)
        .setPrevious(Protos.bytes(history.hashAt(first - 1)))
        .addAllEntries(history.entries.subList((int) first, (int) through + 1))
        .setReceipt(
            Protos.bytes(
                Receipt.sign(history.states.get((int) through).statement(), node).encode()))
        .setHead(head(id));
  }

  private Heads.Builder heads(UserId user) {
    Heads.Builder heads = Heads.newBuilder();
    histories.forEach(
        (id, history) -> {
          if (!history.states.isEmpty() && history.newest().access().isMember(user)) {
            heads.addHeads(
                ConversationHead.newBuilder()
                    .setConversation(Protos.bytes(id))
                    .setIndex(head(id))
                    .setAge(appends - history.lastAppend));
          }
        });
    return heads;
  }

  private Directory.Builder directory(Lookup lookup) {
    Directory.Builder directory =
        Directory.newBuilder()
            .setRevocationHead(Protos.bytes(authority.head(wallMillis.getAsLong()).encode()));
    authority.revoked.stream()
        .skip(lookup.getRevocationsFrom())
        .forEach(each -> directory.addRevocations(Protos.bytes(each.encode())));
    enrolled.stream()
        .filter(device -> lookup.getUsersList().contains(device.subject().name()))
        .forEach(device -> directory.addCertificates(Protos.bytes(device.encode())));
    return directory;
  }

  private StoredHistory history(ConversationId id) {
    return histories.computeIfAbsent(id, _ -> new StoredHistory());
  }
}
