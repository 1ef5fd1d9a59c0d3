package org.chainmail.authority;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.chainmail.authority.group.Scribe;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.authority.staff.Disablings;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;

/**
 * The authority at work, on its only host or for one term on the one that leads. It answers
 * requests, and re-signs the head each minute.
 */
final class Office implements Service {
  private static final Duration RESIGN_INTERVAL = Duration.ofMinutes(1);

  private final Authority authority;
  private final Scribe scribe;
  private final Copies copies;
  private final DeviceDesk devices;
  private final Desk desk;
  private final LateTries lateTries;
  private final Chores threads = new Chores();
  private final CountDownLatch opened = new CountDownLatch(1);

  /** {@code patience} is how long a running server may take to be heard from. */
  Office(
      Authority authority,
      AuthorityConfig config,
      Supplier<List<HostAndPort>> advertised,
      Duration patience,
      Fellows fellows)
      throws IOException {
    this.authority = authority;
    scribe = authority.ledger().scribe();
    devices = new DeviceDesk(authority, config, advertised, scribe);
    copies = new Copies(authority, patience);
    desk = new Desk(authority, devices, advertised, copies, fellows);
    lateTries =
        new LateTries(authority.ledger(), () -> Instant.ofEpochMilli(authority.nowMillis()));
    threads.every(RESIGN_INTERVAL, lateTries::forgetOld);
    scribe.onceSafe(opened::countDown);
    threads.every(RESIGN_INTERVAL, authority::signHead);
    threads.every(RESIGN_INTERVAL, this::archiveUnlessBehind);
    threads.every(RESIGN_INTERVAL, () -> endSuspensions(config.longestSuspension()));
    threads.every(RESIGN_INTERVAL, authority.certifier()::forgetOldSignIns);
    threads.every(Duration.ofSeconds(1), this::replaceHeadFromFuture);
    threads.every(Duration.ofSeconds(1), () -> devices.pager.keepTimetables(copies));
    threads.every(Duration.ofSeconds(1), () -> devices.pager.passOverThoseWithNoDevice(copies));
  }

  /** Whether the office would keep something for the connection: a mirror's place, or a draft. */
  static boolean binds(AuthorityRequest request) {
    return request.hasFollow() || (request.hasOrders() && !request.getOrders().getApply());
  }

  @Override
  public Authority authority() {
    return authority;
  }

  @Override
  public AuthorityReply answer(AuthorityRequest request, Caller caller)
      throws Disconnect, InterruptedException {
    if (request.hasTime()) {
      return ownTime();
    }
    if (binds(request)) {
      caller.boundTo = this;
    }
    return threads.call(() -> Replies.of(request, () -> serve(request, caller)));
  }

  /** A refusal may rest on what is not yet safe, too. A feed holds only what is. */
  private AuthorityReply.Builder serve(AuthorityRequest request, Caller caller)
      throws IOException, InterruptedException {
    opened.await();
    AuthorityReply reply = Replies.of(request, () -> answerInTurn(request, caller));
    if (!reply.hasFeed()) {
      scribe.awaitSafe();
    }
    return reply.toBuilder();
  }

  private AuthorityReply.Builder answerInTurn(AuthorityRequest request, Caller caller)
      throws IOException, InterruptedException {
    if (caller.peer != null && request.getQuestion() != 0) {
      lateTries.admit(request, caller.peer);
    }
    return desk.answer(request, caller, caller.peer);
  }

  void onClosed(Caller caller) {
    desk.onClosed(caller);
  }

  @Override
  public Notebook notes() {
    return scribe;
  }

  @Override
  public Optional<String> whyNotReady() {
    return copies.whyBehind().or(authority.ledger().log::whyCannotAppend);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    authority.directory().bindHeadTo(registry);
    devices.bindTo(registry);
    Gauge.builder("chainmail.disablings.held", authority.ledger().profiles::heldCount)
        .register(registry);
    Gauge.builder("chainmail.authority.mirrors", copies.followers::count).register(registry);
  }

  /** Returns once nothing of it can change the ledger. */
  @Override
  public void close() {
    threads.close();
    devices.close();
  }

  /** Devices send nothing on such a head, so a corrected clock must not wait for the next. */
  private void replaceHeadFromFuture() throws IOException {
    if (authority
        .directory()
        .head()
        .filter(it -> it.issuedAtMillis() > authority.nowMillis())
        .isPresent()) {
      authority.signHead();
    }
  }

  /** Only once the servers have been heard, since a restore may have lost that one was undone. */
  private void endSuspensions(Duration longest) throws IOException {
    if (copies.followers.hasHadAServer() && copies.whyBehind().isEmpty()) {
      synchronized (authority.ledger()) {
        new Disablings(new LedgerBooks(authority, null)).revokeThoseSuspendedFor(longest);
      }
    }
  }

  private void archiveUnlessBehind() throws IOException {
    if (copies.followers.hasHadAServer() && copies.whyBehind().isEmpty()) {
      authority.archiveOldRevocations();
    }
  }
}
