package org.chainmail.device.heads;

import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.link.AuthorityAsker;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Addresses;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.wire.authority.AuthorityRequest;
import org.jspecify.annotations.Nullable;

/**
 * Where the witnesses are. The list from enrolment stands until the authority names others, or
 * none. It is asked when none of them answers, or one knows another list. The relay has no say in
 * it.
 */
public final class KnownWitnesses {
  private static final String NOTE = "witnesses";
  private static final long PAUSE_MILLIS = 5000;
  private static final long UNASKED_MILLIS = 600_000;

  /** Whoever talks to them. */
  interface User {
    boolean isInTouch();

    void onMoved();
  }

  private final List<HostAndPort> enrolled;
  private final Steps steps;
  private final DeviceStore store;
  private final AuthorityAsker authority;
  private final Task watch;
  private @Nullable List<HostAndPort> known;
  private @Nullable User user;
  private long lastFingerprint;
  private boolean outdated;
  private long nextAskMillis = Long.MIN_VALUE;

  public KnownWitnesses(
      List<HostAndPort> enrolled, Steps steps, DeviceStore store, AuthorityAsker authority) {
    this.enrolled = enrolled;
    this.steps = steps;
    this.store = store;
    this.authority = authority;
    watch = steps.task(this::onWatch);
  }

  List<HostAndPort> all() {
    known = known == null ? learned().orElse(enrolled) : known;
    return known;
  }

  private Optional<List<HostAndPort>> learned() {
    return store
        .note(NOTE, in -> in.list(Decoder::name))
        .map(texts -> texts.stream().map(Addresses::parse).toList());
  }

  void startWatching(User user) {
    this.user = user;
    watch.in(UNASKED_MILLIS);
    if (all().isEmpty() && learned().isPresent()) {
      ask(); // The hospital may have been between one witness and the next.
    }
  }

  void stopWatching() {
    user = null;
    watch.cancel();
  }

  private void onWatch() {
    watch.in(UNASKED_MILLIS);
    ask();
  }

  /** The authority is asked only at the next look, so that all devices do not ask at once. */
  void onWitnessKnows(long fingerprint) {
    if (fingerprint != 0 && fingerprint != lastFingerprint) {
      lastFingerprint = fingerprint;
      outdated = fingerprint != Addresses.fingerprint(all());
    }
  }

  /** A question has gone unanswered. */
  void onMissed() {
    if (!all().isEmpty()) {
      ask();
    }
  }

  private void ask() {
    if (user == null || (user.isInTouch() && !outdated) || steps.nowMillis() < nextAskMillis) {
      return;
    }
    nextAskMillis = steps.nowMillis() + PAUSE_MILLIS;
    authority.ask(
        AuthorityRequest.newBuilder().setDirections(true),
        Callback.of(reply -> learn(reply.getEnrolled().getWitnessesList()), _ -> {}));
  }

  private void learn(List<String> texts) {
    List<HostAndPort> listed = texts.stream().map(Addresses::parse).toList();
    outdated = false;
    if (!listed.equals(all())) {
      known = listed;
      store.putNote(NOTE, new Encoder().list(texts, (text, out) -> out.name(text)).toBytes());
      if (user != null) {
        user.onMoved();
      }
    }
  }
}
