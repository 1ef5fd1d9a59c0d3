package org.chainmail.witness;

import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.witness.Errand;
import org.chainmail.wire.witness.HeldCopy;

/**
 * This witness's feeds to all the others. It offers one to each, whatever it owns, so nobody needs
 * to remember earlier lists, and one that is off the list hands over too. For the owner's thread.
 */
final class Feeds {
  private record HeldBack(long bookmark, Runnable notices) {}

  private final WitnessService.Dialler dialler;
  private final CopyMaker copies;
  private final Standing standing;
  private final LongSupplier nanoTime;
  private final Queue<HeldBack> heldBack = new ArrayDeque<>();
  private final Map<ListedWitness, FeedLink> links = new LinkedHashMap<>();
  private String ownName = "";

  Feeds(
      WitnessService.Dialler dialler, CopyMaker copies, Standing standing, LongSupplier nanoTime) {
    this.dialler = dialler;
    this.copies = copies;
    this.standing = standing;
    this.nanoTime = nanoTime;
  }

  void follow(Ownership ownership) {
    List<ListedWitness> others =
        ownership.witnesses().stream()
            .filter(it -> !it.name().equals(ownership.ownName()))
            .toList();
    boolean renamed = !ownName.equals(ownership.ownName());
    Map<ListedWitness, FeedLink> gone =
        Maps.filterKeys(links, it -> renamed || !others.contains(it));
    gone.values().forEach(FeedLink::retire);
    gone.clear();
    ownName = ownership.ownName();
    others.forEach(
        it ->
            links.computeIfAbsent(
                it,
                _ ->
                    new FeedLink(it, ownName, dialler, copies, standing, nanoTime, this::release)));
  }

  void tick(long nowNanos) {
    links.values().forEach(link -> link.tick(nowNanos));
    release();
  }

  /**
   * Sends a commit's notices once the other owners have its changes. One that takes over then holds
   * all that devices were told, and needs to list only what is newer.
   */
  void onceFed(long bookmark, Runnable notices) {
    heldBack.add(new HeldBack(bookmark, notices));
    release();
  }

  private void release() {
    while (!heldBack.isEmpty()
        && links.values().stream().noneMatch(it -> it.isAwaitedFor(heldBack.element().bookmark))) {
      heldBack.remove().notices.run();
    }
  }

  /** It leaves once it has been committed here. */
  void pass(ConversationId conversation, Errand change) {
    links.values().forEach(link -> link.offer(conversation, change));
  }

  void pass(HeldCopy copy) {
    pass(Protos.conversation(copy.getConversation()), Errand.newBuilder().setCopy(copy).build());
  }

  boolean areCopying() {
    return links.values().stream().anyMatch(FeedLink::isCopying);
  }

  Collection<FeedLink> links() {
    return links.values();
  }
}
