package org.chainmail.witness;

import io.netty.channel.EventLoop;
import java.io.IOException;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.heads.Throttle;
import org.chainmail.wire.witness.Dispatch;
import org.chainmail.wire.witness.Dispatches;
import org.chainmail.wire.witness.Errand;
import org.chainmail.wire.witness.Errands;

/**
 * Carries devices' reports for some partitions to the owner that serves them, and its notices back.
 */
final class OwnerLink extends DialledLink {

  /** Some partitions, and who serves them now. */
  record Route(Ownership.Way way, ListedWitness server, Share share, Errands header) {
    boolean differsOnlyInShare(Route other) {
      return header.hasShare()
          && other.header.hasShare()
          && way.equals(other.way)
          && server.equals(other.server);
    }

    private long salt() {
      return header.hasShare() ? share.salt() : 0;
    }
  }

  private final DeviceRounds rounds;

  private final int number;
  private final long madeAtNanos;

  private final Throttle flusher;
  private Route route;
  private long salt;
  private long bookmark;
  private boolean vacant = true;

  /** No other link in use has the number. */
  OwnerLink(
      DeviceRounds rounds,
      Route route,
      int number,
      EventLoop loop,
      WitnessService.Dialler dialler) {
    super(route.server, route.header, dialler);
    this.rounds = rounds;
    this.route = route;
    this.number = number;
    madeAtNanos = loop.ticker().nanoTime();
    salt = route.salt();
    flusher = new Throttle(loop, rounds.routes().batching(), () -> cut().run());
  }

  Route route() {
    return route;
  }

  /** The partitions that it keeps are served without a break. */
  void changeShare(Route next) {
    Share before = route.share;
    route = next;
    salt = next.salt();
    setHeader(next.header);
    Share gone = before.minus(next.share);
    boolean grown = !before.includes(next.share);
    rounds.forEachSession(session -> session.onNewShare(this, gone, grown));
  }

  /** Most partitions have no shard, and no session subscribes until the owner holds something. */
  boolean isVacant() {
    return vacant;
  }

  void onInhabited() {
    if (vacant) {
      vacant = false;
      rounds.forEachSession(session -> session.onInhabited(this));
    }
  }

  long madeAtNanos() {
    return madeAtNanos;
  }

  int number() {
    return number;
  }

  /** All changes through this one have been handed to the sessions. 0 while there is no link. */
  long bookmark() {
    return translate(vacant ? Bookmarks.VACANT : bookmark);
  }

  /**
   * Turns an owner's bookmark into a device's, and back. An owner so does not recognise one that
   * was given for other partitions.
   */
  long translate(long given) {
    return given == 0 ? 0 : given ^ salt;
  }

  /** Dropped while there is no link: every session is listed afresh on the next one. */
  void send(Errand errand) {
    add(errand);
    flusher.request();
  }

  @Override
  int patience() {
    return 0;
  }

  @Override
  void onLinked() {
    rounds.forEachSession(session -> session.subscribe(this));
  }

  @Override
  void take(byte[] frame) throws IOException {
    for (Dispatch dispatch : Dispatches.parseFrom(frame).getDispatchesList()) {
      if (dispatch.hasBookmark()) {
        bookmark = dispatch.getBookmark();
      } else {
        rounds.deliver(this, dispatch);
      }
    }
  }

  @Override
  void onUnlinked() {
    bookmark = 0;
    rounds.forEachSession(session -> session.onUnlinked(this));
  }
}
