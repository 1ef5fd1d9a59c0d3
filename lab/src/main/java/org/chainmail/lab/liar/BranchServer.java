package org.chainmail.lab.liar;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.relay.ConversationHead;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.FetchCheckpoint;
import org.chainmail.wire.relay.FetchLineage;
import org.chainmail.wire.relay.FetchRoster;
import org.chainmail.wire.relay.Grant;
import org.chainmail.wire.relay.Heads;
import org.chainmail.wire.relay.KeysGranted;
import org.chainmail.wire.relay.Prove;
import org.chainmail.wire.relay.Read;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.WantKeys;
import org.chainmail.wire.relay.Welcome;
import org.chainmail.wire.transport.Connection;
import org.jspecify.annotations.Nullable;

/**
 * The protocol side of the lying relay: it serves each device the branch that its user is meant to
 * see, as an honest node would serve the truth. For one event loop.
 */
final class BranchServer {
  /** A connected device, and the history that it was last pushed in each conversation. */
  static final class Viewer {
    private final Connection connection;
    private final Certificate device;
    private final Map<ConversationId, Branch> pushed = new HashMap<>();
    private @Nullable ShortTelling telling;

    private Viewer(Connection connection, Certificate device) {
      this.connection = connection;
      this.device = device;
    }

    UserId user() {
      return device.subject();
    }
  }

  private final Identity identity;
  private final DirectoryState directory;
  private final int shards;
  private final Map<ConversationId, BranchViewers> audiences = new HashMap<>();
  private final Map<ConversationId, OffChainData> annexes = new HashMap<>();
  private final Set<Viewer> viewers = new LinkedHashSet<>();

  final List<Attempt> attempts = new ArrayList<>();
  final Map<UserId, UnaryOperator<RelayFrame>> tampering = new HashMap<>();
  final Set<UserId> keptInTheDark = new HashSet<>();
  Predicate<Attempt> held = _ -> false;

  BranchServer(Identity identity, DirectoryState directory, int shards) {
    this.identity = identity;
    this.directory = directory;
    this.shards = shards;
  }

  BranchViewers audience(ConversationId conversation) {
    return audiences.computeIfAbsent(conversation, BranchViewers::new);
  }

  OffChainData annex(ConversationId conversation) {
    return annexes.computeIfAbsent(conversation, _ -> new OffChainData());
  }

  Viewer admit(Connection connection, Certificate device) {
    Viewer viewer = new Viewer(connection, device);
    audiences.keySet().forEach(each -> viewer.pushed.put(each, shownTo(viewer, each)));
    viewers.add(viewer);
    send(
        viewer,
        RelayFrame.newBuilder()
            .setWelcome(Welcome.newBuilder().setLevel(Level.NEWEST.number()).setShards(shards))
            .build());
    return viewer;
  }

  void leave(Viewer viewer) {
    viewers.remove(viewer);
  }

  void sendTo(UserId user, RelayFrame frame) {
    viewers.stream().filter(viewer -> viewer.user().equals(user)).forEach(v -> send(v, frame));
  }

  /** Pushes to each device whatever differs from what it was last shown. */
  void push(ConversationId conversation) {
    for (Viewer viewer : viewers) {
      Branch now = shownTo(viewer, conversation);
      Branch before = viewer.pushed.put(conversation, now);
      long shared = before == null ? -1 : Math.min(before.head(), now.head());
      while (shared >= 0
          && !Objects.requireNonNull(before).entryAt(shared).equals(now.entryAt(shared))) {
        shared--;
      }
      boolean unchanged = before != null && shared == before.head() && shared == now.head();
      if (now.head() >= 0 && !unchanged) {
        long from = Math.max(shared + 1, now.head() - Limits.RUN_ENTRIES + 1);
        send(viewer, Answers.delivery(now, from, Limits.RUN_ENTRIES, identity.signer()).build());
      }
    }
  }

  /** Lands a run on its sender's branch if it fits there, and answers as an honest leader would. */
  void land(Attempt attempt) {
    ConversationId conversation = attempt.conversation();
    Branch branch = audience(conversation).branchOf(attempt.user());
    if (attempt.seq() <= branch.state().lastSeq(attempt.device().id())) {
      long from = attempt.entries().getFirst().header().base().index();
      Branch shown = audience(conversation).shownTo(attempt.user());
      if (shown.head() >= from) {
        sendTo(
            attempt.user(),
            Answers.delivery(shown, from, Long.MAX_VALUE, identity.signer()).build());
      }
      return;
    }
    if (!attempt.previous().equals(branch.state().head())) {
      sendTo(
          attempt.user(),
          attempt.append().getStrict()
              ? attempt.rejection(Failure.Reason.LOST_RACE)
              : attempt.offer(branch.state().head()));
      return;
    }
    Optional<Branch> extended = Optional.of(branch);
    for (Entry entry : attempt.entries()) {
      extended = extended.flatMap(so -> so.extendedBy(entry, identity.trust()));
    }
    if (extended.isEmpty()) {
      sendTo(attempt.user(), attempt.rejection(Failure.Reason.BREAKS_RULES));
      return;
    }
    annex(conversation).store(attempt.append().getWrapsList());
    audience(conversation).advance(attempt.user(), extended.get());
    push(conversation);
  }

  void handle(Viewer viewer, DeviceFrame frame) {
    if (frame.getPing().getShortPushes()) {
      viewer.telling = new ShortTelling();
    }
    if (frame.hasAppend()) {
      Attempt attempt = new Attempt(viewer.device, frame.getAppend());
      attempts.add(attempt);
      if (!held.test(attempt)) {
        land(attempt);
      }
    } else if (frame.hasSync()) {
      List<Integer> asked = frame.getSync().getShardsList();
      IntStream.range(0, shards)
          .filter(shard -> asked.isEmpty() || asked.contains(shard))
          .forEach(
              shard -> send(viewer, heads(viewer, shard).setRequest(frame.getRequest()).build()));
    } else {
      send(viewer, answer(viewer, frame).setRequest(frame.getRequest()).build());
    }
  }

  private RelayFrame.Builder answer(Viewer viewer, DeviceFrame frame) {
    return switch (frame.getKindCase()) {
      case READ -> {
        Read read = frame.getRead();
        Branch shown = shownTo(viewer, read.getConversation());
        yield Answers.delivery(shown, read.getIndex(), read.getLimit(), identity.signer());
      }
      case LOOKUP -> RelayFrame.newBuilder().setDirectory(directory.lookup(frame.getLookup()));
      case SEARCH -> RelayFrame.newBuilder().setDirectory(directory.search(frame.getSearch()));
      case FETCH_CHECKPOINT -> {
        FetchCheckpoint fetch = frame.getFetchCheckpoint();
        yield Answers.checkpoint(shownTo(viewer, fetch.getConversation()), fetch);
      }
      case PROVE -> {
        Prove prove = frame.getProve();
        Branch shown = shownTo(viewer, prove.getConversation());
        yield Answers.proofs(shown, prove.getIndexesList(), prove.getThrough());
      }
      case FETCH_LINEAGE -> {
        FetchLineage fetch = frame.getFetchLineage();
        yield Answers.lineage(shownTo(viewer, fetch.getConversation()), fetch);
      }
      case FETCH_ROSTER -> {
        FetchRoster fetch = frame.getFetchRoster();
        yield Answers.roster(shownTo(viewer, fetch.getConversation()), fetch);
      }
      case FETCH_KEYS ->
          annex(frame.getFetchKeys().getConversation()).keys(viewer.device, frame.getFetchKeys());
      case GRANT -> grant(frame.getGrant());
      case WANT_KEYS -> wish(viewer, frame.getWantKeys());
      case PUT_CHUNK ->
          annex(frame.getPutChunk().getConversation()).putChunk(frame.getPutChunk().getData());
      case GET_CHUNK ->
          annex(frame.getGetChunk().getConversation()).chunk(frame.getGetChunk().getDigest());
      case PUT_MARK ->
          annex(frame.getPutMark().getConversation())
              .putMark(viewer.user(), frame.getPutMark().getMark());
      case GET_MARKS -> annex(frame.getGetMarks().getConversation()).marks();
      case PING, SHOW_RECEIPT -> Answers.done();
      default -> Answers.failure(Failure.Reason.FORBIDDEN);
    };
  }

  private RelayFrame.Builder heads(Viewer viewer, int shard) {
    Heads.Builder heads = Heads.newBuilder().setShard(shard);
    for (ConversationId conversation : audiences.keySet()) {
      long head = shownTo(viewer, conversation).head();
      if (conversation.shard() == shard && head >= 0) {
        heads.addHeads(
            ConversationHead.newBuilder()
                .setConversation(Protos.bytes(conversation))
                .setIndex(head)
                .setKeysWanted(annex(conversation).hasWishes()));
      }
    }
    return RelayFrame.newBuilder().setHeads(heads);
  }

  private RelayFrame.Builder grant(Grant grant) {
    annex(grant.getConversation()).store(grant.getWrapsList());
    RelayFrame news =
        RelayFrame.newBuilder()
            .setKeysGranted(KeysGranted.newBuilder().setConversation(grant.getConversation()))
            .build();
    List<Hash> devices =
        grant.getWrapsList().stream().map(w -> Protos.hash(w.getDevice())).toList();
    viewers.stream().filter(v -> devices.contains(v.device.id())).forEach(v -> send(v, news));
    return Answers.done();
  }

  private RelayFrame.Builder wish(Viewer wisher, WantKeys request) {
    RelayFrame wanted = annex(request.getConversation()).wish(wisher.device, request);
    viewers.stream()
        .filter(v -> !v.equals(wisher) && shownTo(v, request.getConversation()).head() >= 0)
        .forEach(viewer -> send(viewer, wanted));
    return Answers.done();
  }

  private OffChainData annex(ByteString conversation) {
    return annex(Protos.conversation(conversation));
  }

  private Branch shownTo(Viewer viewer, ByteString conversation) {
    return shownTo(viewer, Protos.conversation(conversation));
  }

  private Branch shownTo(Viewer viewer, ConversationId conversation) {
    return keptInTheDark.contains(viewer.user())
        ? Branch.empty(conversation)
        : audience(conversation).shownTo(viewer.user());
  }

  private void send(Viewer viewer, RelayFrame frame) {
    RelayFrame sent = tampering.getOrDefault(viewer.user(), same -> same).apply(frame);
    if (!sent.equals(Lies.SILENCE)) {
      byte[] bytes = sent.toByteArray();
      viewer.connection.send(viewer.telling == null ? bytes : viewer.telling.shorten(bytes));
    }
  }
}
