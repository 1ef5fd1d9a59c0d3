package org.chainmail.relay.gateway;

import com.google.protobuf.ByteString;
import java.util.List;
import org.chainmail.frames.Failures;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.MalformedException;
import org.chainmail.relay.credit.Lanes;
import org.chainmail.relay.gateway.OpenOffers.Outlook;
import org.chainmail.relay.peer.Forwarded;
import org.chainmail.relay.peer.Traffic;
import org.chainmail.relay.trace.Step;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;

/**
 * A request on its way to a shard's leader. A run's signatures are checked only as it leaves.
 *
 * @param outlook if the run is unlikely to land, they are left to the leader, in case it does
 */
record Forwarding(
    Session session,
    DeviceFrame frame,
    ShardRoute shard,
    Screening screening,
    Outlook outlook,
    long arrivedNanos)
    implements Turnstile.Request {
  Traffic traffic() {
    return Lanes.of(frame);
  }

  @Override
  public long work() {
    return workOf(frame);
  }

  /**
   * Wraps that are pushed count only by their size. Their sender is charged for the largest ward,
   * which is more than the usual credit, so each removal would stop all behind it.
   */
  static long workOf(DeviceFrame request) {
    boolean pushes = request.getAppend().getPushWraps() || request.getGrant().getPushWraps();
    return (pushes ? 1 + request.getAppend().getEntriesCount() : Allowance.tokensFor(request))
        + Allowance.tokensForBytes(request.getSerializedSize());
  }

  @Override
  public int bytes() {
    return frame.getSerializedSize();
  }

  @Override
  public Object identity() {
    return switch (frame.getKindCase()) {
      case APPEND -> List.of(frame.getAppend().getConversation(), unsigned(frame.getAppend()));
      case SYNC -> frame.getSync().getFrom();
      default -> frame;
    };
  }

  /** The first entry without its signature, which a relink changes. */
  private static ByteString unsigned(Append run) {
    ByteString first = run.getEntriesCount() == 0 ? ByteString.EMPTY : run.getEntries(0);
    return first.substring(0, Math.max(0, first.size() - Ed25519.SIGNATURE_BYTES));
  }

  @Override
  public boolean pass() {
    if (!session.isOpen()) {
      return false;
    }
    try {
      if (frame.hasAppend()) {
        stamp(Step.ADMITTED);
        if (!screening.admits(frame.getAppend(), session.peer(), outlook.isLikelyToLand())) {
          String detail = "the run quotes a word of the authority that its directory lacks";
          fail(Failures.forNow(Failure.Reason.UNAVAILABLE, detail));
          return false;
        }
        session.noteAppend();
        stamp(Step.FORWARDED);
      }
    } catch (MalformedException e) {
      fail(Failures.of(Failure.Reason.MALFORMED, String.valueOf(e.getMessage())));
      return false;
    }
    // A leader may hold a change of keys back without a word, long after it has echoed the probe.
    if (!isWorthKeeping() || frame.getAppend().getWrapsCount() > 0) {
      leaveToSender();
    }
    boolean left = forward();
    // Appends and syncs wait for the shard's next leader.
    if (!left && !frame.hasAppend() && !frame.hasSync()) {
      String detail = "shard " + shard.number() + " has no leader that this node can reach";
      fail(Failures.forNow(Failure.Reason.UNAVAILABLE, detail));
    }
    return left || isWorthKeeping();
  }

  /** A racer's run is signed for a place in a plan, and plans die with their leader. */
  @Override
  public boolean isWorthKeeping() {
    return frame.hasAppend() && outlook == Outlook.CLEAR;
  }

  @Override
  public boolean passAgain() {
    return session.isOpen() && (forward() || isWorthKeeping());
  }

  @Override
  public void leaveToSender() {
    session.noteAsked(shard.number());
  }

  private boolean forward() {
    return shard.forward(
        Forwarded.newBuilder()
            .setSession(session.id())
            .setCertificate(Protos.bytes(session.peer().encode()))
            .setFrame(frame)
            .setUnchecked(!outlook.isLikelyToLand())
            .build(),
        session.loop().turnstiles().shortage().isAtEase());
  }

  private void stamp(Step step) {
    session.loop().trace().stamp(step, frame.getAppend().getEntriesList());
  }

  void fail(Failure failure) {
    session.send(Failures.answer(frame, failure));
  }
}
