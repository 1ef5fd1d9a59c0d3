package org.chainmail.device.directory;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.chainmail.device.link.AuthorityAsker;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.wire.relay.Directory;

/**
 * Keeps the revocation list fresh through the relay, or failing that the authority, so that it does
 * not rest on the witness, and says when it is too old to rely on. Its age is all that shows a
 * revocation being hidden.
 */
public final class RevocationWatch {
  /** The witness renews the list every minute, so only a device without one gets this far. */
  private static final long RENEW_AT_MILLIS = RevocationHead.LIFETIME.toMillis() / 3;

  private static final long RETRY_MILLIS = 60_000;
  private static final long RETRY_FOR_A_SEND_MILLIS = 2000;

  public interface Events {
    /** Sends that waited for the list may now go, and entries that came meanwhile be judged. */
    void onUsable();

    /** {@link #staleAsOfMillis} or {@link #isBlocking} may now answer differently. */
    void onWarningChanged();
  }

  private final Steps steps;
  private final Revocations list;
  private final DirectoryLookups directory;
  private final ListFromAuthority source;
  private final AuthorityClock time;
  private final Duration oldestUsable;
  private final Events events;
  private final Task timer;
  private long firstOnlineMillis = -1;
  private boolean online;
  private boolean asking;
  private boolean sendsWait;
  private boolean wasCurrent;
  private boolean warned;

  /** Whether the list was due for renewal when the timer last ran, and the relay was asked. */
  private boolean overdue;

  /** A new connection first gets its chance to bring a newer list. */
  private boolean mayWarn;

  public RevocationWatch(
      Steps steps,
      Revocations list,
      DirectoryLookups directory,
      AuthorityAsker authority,
      AuthorityClock time,
      Duration oldestUsable,
      Events events) {
    this.steps = steps;
    this.list = list;
    this.directory = directory;
    source = new ListFromAuthority(steps, list, authority, this::onNews);
    this.time = time;
    this.oldestUsable = oldestUsable;
    this.events = events;
    this.timer = steps.task(this::onTimer);
    list.onLearned(this::onLearned);
  }

  /** The device asks for the list with every new connection. */
  public void onConnected() {
    firstOnlineMillis = firstOnlineMillis < 0 ? time.nowMillis() : firstOnlineMillis;
    online = true;
    review();
  }

  public void onDisconnected() {
    online = false;
    mayWarn = false;
    timer.cancel();
  }

  /** A node pushes the head whenever the list grows. */
  public void onPush(Directory news) {
    try {
      list.learn(0, List.of(), RevocationHead.decode(news.getRevocationHead().toByteArray()));
    } catch (MalformedException e) {
      // It is news of something else.
    }
  }

  /** If not, a newer list or the time is sought, and sends are woken when it comes. */
  public boolean allowsSealing() {
    if (list.isExpired(time.nowMillis())) {
      source.askIfDue();
    }
    if (!maySeal() && !sendsWait) {
      sendsWait = true;
      review();
    }
    return maySeal() && !time.awaitsFirstAnswer(list.wholeAtMillis().orElse(0));
  }

  private boolean maySeal() {
    return isUsable() && !(source.isWorthAwaiting() && list.isExpired(time.nowMillis()));
  }

  /** Whether a message would wait for more than an answer that is on its way. */
  public boolean isBlocking() {
    return mayWarn && !isUsable();
  }

  /** The date of a list that is over an hour old, while the device is connected. */
  public OptionalLong staleAsOfMillis() {
    long asOf = list.wholeAtMillis().orElse(firstOnlineMillis);
    return mayWarn && time.nowMillis() - asOf > RevocationHead.LIFETIME.toMillis()
        ? OptionalLong.of(asOf)
        : OptionalLong.empty();
  }

  private boolean isUsable() {
    return list.isWhole() && ageMillis() <= oldestUsable.toMillis();
  }

  /** A head from the future says as little of the present as one from the past. */
  private long ageMillis() {
    return Math.abs(time.nowMillis() - list.wholeAtMillis().orElse(0));
  }

  private long untilRenewalMillis() {
    return list.isWhole() ? RENEW_AT_MILLIS - ageMillis() : 0;
  }

  private void onLearned() {
    if (!list.isWhole() && online && !asking) {
      mayWarn = false;
      ask();
    }
    onNews();
  }

  private void onTimer() {
    mayWarn = true;
    boolean wasOverdue = overdue;
    overdue = untilRenewalMillis() <= 0;
    if (overdue) {
      ask();
      if (wasOverdue) {
        source.askIfDue();
      }
      if (list.isExpired(time.nowMillis())) {
        time.doubt(); // It may only be the clock that is wrong.
      }
    }
    review();
  }

  private void ask() {
    if (!asking) {
      asking = true;
      directory.lookUp(Set.of(), _ -> onAnswer());
    }
  }

  private void onAnswer() {
    asking = false;
    onNews();
  }

  /** The list or the clock has been checked. */
  public void onNews() {
    onRelayAnswered();
    review();
  }

  /** The connection has had its chance, even if it brought nothing new. */
  public void onRelayAnswered() {
    mayWarn |= online && list.isWhole() && !time.isAsking();
  }

  private void review() {
    boolean becameCurrent = !wasCurrent && list.isCurrent(time.nowMillis());
    wasCurrent = list.isCurrent(time.nowMillis());
    if (becameCurrent || (sendsWait && maySeal())) {
      sendsWait = false;
      events.onUsable();
    }
    if (warned != (isBlocking() || staleAsOfMillis().isPresent())) {
      warned = !warned;
      events.onWarningChanged();
    }
    if (online) {
      long retry = sendsWait || !mayWarn ? RETRY_FOR_A_SEND_MILLIS : RETRY_MILLIS;
      long renewal = untilRenewalMillis();
      timer.in(steps.jittered(renewal > 0 ? renewal : retry));
    }
  }
}
