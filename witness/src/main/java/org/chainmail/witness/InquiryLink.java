package org.chainmail.witness;

import com.google.common.collect.Iterables;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.heads.Throttle;
import org.chainmail.wire.witness.Dispatch;
import org.chainmail.wire.witness.Dispatches;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.Errand;
import org.chainmail.wire.witness.Errands;

/**
 * Carries inquiries and pledges to one witness, so that they wait behind no reports. It also learns
 * whether that witness is there, and what it can serve.
 */
final class InquiryLink extends DialledLink {

  /** A fork needs two more rounds once the other owner has taken over, and has 15 s in all. */
  private static final int MOST_UNANSWERED_PROBES = 3;

  private final boolean paired;
  private final EventLoop loop;
  private final Runnable onChange;
  private final Throttle flusher;

  /** An owner answers one link's asks in order. */
  private final Queue<OpenInquiry> unanswered = new ArrayDeque<>();

  private Share ready = Share.NONE;
  private Share inhabited = Share.NONE;
  private long readySinceNanos;
  private long levelSinceNanos;
  private boolean wasLost;

  InquiryLink(
      ListedWitness witness,
      Errands header,
      EventLoop loop,
      Duration batching,
      WitnessService.Dialler dialler,
      Runnable onChange) {
    super(witness, header, dialler);
    this.loop = loop;
    this.onChange = onChange;
    paired = header.hasShare();

    flusher = new Throttle(loop, batching, () -> cut().run());
  }

  Share ready() {
    return ready;
  }

  boolean wasLost() {
    return wasLost;
  }

  /** Until then it could translate no bookmark, and would list every device in full. */
  long levelSinceNanos() {
    return levelSinceNanos;
  }

  long readySinceNanos() {
    return readySinceNanos;
  }

  boolean mayHoldSomeOf(Share partitions) {
    return !paired || inhabited.meets(partitions);
  }

  void send(Errand errand) {
    add(errand);
    flusher.requestAtOnce();
  }

  /** For what comes often, and is awaited by nobody. */
  void sendSoon(Errand errand) {
    add(errand);
    flusher.request();
  }

  /** Only while connected. */
  void ask(Errand ask, OpenInquiry inquiry) {
    unanswered.add(inquiry);
    send(ask);
  }

  @Override
  int patience() {
    return paired ? MOST_UNANSWERED_PROBES : 0;
  }

  @Override
  void onLinked() {
    probe();
  }

  @Override
  void take(byte[] frame) throws IOException {
    for (Dispatch dispatch : Dispatches.parseFrom(frame).getDispatchesList()) {
      if (dispatch.hasReady()) {
        setState(Share.decode(dispatch.getReady()), Share.decode(dispatch.getInhabited()));
        if (dispatch.getCatchingUp()) {
          levelSinceNanos = loop.ticker().nanoTime();
        }
      } else if (dispatch.hasDossier()) {
        onDossier(Dossier.parseFrom(dispatch.getDossier()));
      }
    }
  }

  private void onDossier(Dossier dossier) {
    if (unanswered.isEmpty() || !unanswered.element().isAbout(dossier.getConversation())) {
      throw new MalformedException("a dossier answers no question");
    }
    unanswered.remove().onDossier(dossier);
  }

  @Override
  void onUnlinked() {
    Iterables.consumingIterable(unanswered).forEach(OpenInquiry::onOwnerLost);
    wasLost |= !ready.isEmpty();
    setState(Share.NONE, Share.NONE);
  }

  private void setState(Share nowReady, Share nowInhabited) {
    if (!nowReady.equals(ready) || !nowInhabited.equals(inhabited)) {
      if (!ready.includes(nowReady)) {
        readySinceNanos = loop.ticker().nanoTime();
        levelSinceNanos = readySinceNanos;
      }
      ready = nowReady;
      inhabited = nowInhabited;
      onChange.run();
    }
  }
}
