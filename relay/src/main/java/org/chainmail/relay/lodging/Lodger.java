package org.chainmail.relay.lodging;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.chainmail.consensus.keeping.Keepers.Needs;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Position;
import org.chainmail.frames.LodgementFrame;
import org.chainmail.frames.LodgementFrame.Care;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.identity.Identity;
import org.jspecify.annotations.Nullable;

/**
 * Sends a node's own words to the witnesses. All its shards share each signed lodgement. For one
 * event loop.
 */
final class Lodger {
  /** Each word costs a sync, so many witnesses outside the node's panels get one a second. */
  private static final int TICKS_FOR_BYSTANDERS = 10;

  /** Words that wait for an answer. Changes go ahead of them, so that one answer covers both. */
  private final class Request extends Errand {
    private final long number = ++revision;
    private final Map<Integer, Position> positions;
    private final List<ByteString> changes;
    private final CompletableFuture<Boolean> done;

    Request(
        Map<Integer, Position> positions,
        List<ByteString> changes,
        Panel panel,
        CompletableFuture<Boolean> done) {
      super(panel, Needs.A_QUORUM);
      this.positions = positions;
      this.changes = changes;
      this.done = done;
    }

    @Override
    void sendTo(WitnessLink link) {
      if (!link.wasSent(number)) {
        update(link);
      }
    }

    @Override
    boolean isKeptBy(WitnessLink link) {
      return link.keeps(number);
    }

    @Override
    void finish(boolean kept) {
      open.remove(this);
      if (kept) {
        words.onLodged(positions);
      } else {
        frame = null; // Sent later, it might replace a word that shows this node to have gone back.
      }
      done.complete(kept);
    }
  }

  private final Signer signer;
  private final Words words;
  private final WitnessLinks links;
  private final Errands errands;
  private final KeeperErrands keepers;
  private final Set<Request> open = new LinkedHashSet<>();

  /** By key. */
  private final Map<Integer, Panel> lastAsked = new HashMap<>();

  private long revision;
  private byte @Nullable [] frame;
  private long ticks;

  Lodger(Identity identity, DirectoryMirror mirror, EventLoop loop, Words words, ToldWords told) {
    this.signer = identity.signer();
    this.words = words;
    links = new WitnessLinks(identity, mirror, loop, words, told, this::settle);
    errands = new Errands(loop, links);
    keepers = new KeeperErrands(signer, errands, told);
  }

  /** For any thread. */
  Reach reach() {
    return links.reach();
  }

  /** For any thread. */
  Reach reach(Panel panel) {
    return links.reach(panel);
  }

  /** For any thread. */
  List<String> silent() {
    return links.silent();
  }

  KeeperErrands keepers() {
    return keepers;
  }

  Errand lodge(
      Map<Integer, Position> positions,
      List<ByteString> changes,
      Panel panel,
      CompletableFuture<Boolean> done) {
    Request request = new Request(positions, changes, panel, done);
    open.add(request);
    frame = null;
    positions.keySet().forEach(key -> lastAsked.put(key, panel));
    return request;
  }

  void start(List<Errand> made) {
    errands.start(made);
  }

  void onVouched() {
    links.onVouched();
  }

  /** The others get each word a little later, in case those that have it lose their disks. */
  void tick() {
    boolean everyones =
        links.all().size() <= PanelChoice.SIZE || ++ticks % TICKS_FOR_BYSTANDERS == 0;
    Predicate<WitnessLink> due =
        link ->
            everyones
                || lastAsked.values().stream()
                    .anyMatch(panel -> reach(panel).isAmong(link.address(), panel));
    links.tick(due);
    List<WitnessLink> updated = links.all().stream().filter(due).toList();
    updated.forEach(this::update);
    keepers.tick(updated);
  }

  void close() {
    errands.close();
  }

  private void settle() {
    errands.settleAll();
  }

  private void update(WitnessLink link) {
    if (!link.isHeard() || link.wasSent(revision)) {
      return;
    }
    // A new link may have told of a later word of this node, which an old frame would replace.
    if (frame == null || !link.wasSent(1)) {
      Lodgement word = words.lodgementWith(open.stream().map(each -> each.positions).toList());
      frame = new LodgementFrame(Care.SYNC, Protos.bytes(word.signedBy(signer))).encode();
    }
    List<ByteString> changes =
        open.stream()
            .filter(
                each ->
                    !link.wasSent(each.number)
                        && reach(each.panel()).isAmong(link.address(), each.panel()))
            .flatMap(each -> each.changes.stream())
            .toList();
    link.send(revision, changes, frame);
  }
}
