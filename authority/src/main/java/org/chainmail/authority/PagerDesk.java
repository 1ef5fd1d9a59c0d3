package org.chainmail.authority;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.authority.push.AttentionRegister;
import org.chainmail.authority.push.PushSetup;
import org.chainmail.authority.push.Waker;
import org.chainmail.authority.rota.Timekeeper;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Decreed;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.identity.Issuer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers what is asked about mutes, being off duty, unanswered urgent messages and timetables, and
 * hands roles over as their shifts begin.
 */
final class PagerDesk implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PagerDesk.class);

  final Waker waker;
  private final Authority authority;
  private final AttentionRegister attention;
  private final Timekeeper timekeeper;

  /** Takes up what the notes hold. */
  PagerDesk(Authority authority, BrowserConfig browsers, Notebook notebook) throws IOException {
    this.authority = authority;
    Issuer issuer = authority.issuer();
    attention =
        new AttentionRegister(
            notebook,
            authority.directory(),
            issuer.signingKey(),
            () -> Instant.ofEpochMilli(authority.nowMillis()));
    if (issuer.anchor().keys().serial() > 0) {
      attention.signAllAgain(notebook);
    }
    timekeeper =
        new Timekeeper(
            authority.ledger().timetables,
            authority.directory(),
            issuer.signingKey(),
            new SigningKey(Ed25519.fastest(), issuer.secretFor("timetable")));
    waker = new Waker(pushSetup(() -> authority, browsers, notebook), browsers.paging(), attention);
    waker.resume();
  }

  static PushSetup pushSetup(
      Supplier<Authority> current, BrowserConfig browsers, Notebook notebook) {
    return new PushSetup(
        browsers.push(),
        browsers.page(),
        Protos.bytes(current.get().issuer().secretFor("push")),
        () -> current.get().directory(),
        device -> current.get().ledger().subscriptions.of(device),
        notebook);
  }

  static boolean serves(AuthorityRequest request, Certificate peer) {
    return switch (request.getKindCase()) {
      case MUTE, GO_OFF_DUTY, SUMMONS_OF, OWN_SUMMONSES, DUTIES_OF, TEST_CALL ->
          peer.role() == Role.DEVICE;
      case ATTENTION_AFTER -> peer.role() == Role.RELAY;
      case ATTENTION_BACK -> peer.role() == Role.RELAY || peer.role() == Role.DEVICE;
      case TIMETABLES, UNWAKEABLE -> peer.role() == Role.OPERATOR;
      default -> false;
    };
  }

  AuthorityReply.Builder answer(AuthorityRequest request, Certificate peer) throws IOException {
    UserId asker = peer.subject();
    AuthorityReply.Builder reply = AuthorityReply.newBuilder();
    return switch (request.getKindCase()) {
      case MUTE -> reply.setAttention(attention.mute(asker, request.getMute()));
      case GO_OFF_DUTY -> reply.setAttention(attention.goOffDuty(asker, request.getGoOffDuty()));
      case ATTENTION_AFTER -> reply.setAttentionNews(attention.after(request.getAttentionAfter()));
      case ATTENTION_BACK -> {
        attention.takeBack(request.getAttentionBack());
        yield reply.setDone(true);
      }
      case SUMMONS_OF ->
          reply.setSummonsReport(
              waker.summoner().report(asker, Protos.hash(request.getSummonsOf())));
      case OWN_SUMMONSES -> reply.setSummonses(waker.summoner().calling(asker));
      case DUTIES_OF ->
          reply.setDecreed(authority.directory().decrees().dutiesOf(request.getDutiesOf()));
      case TEST_CALL -> reply.setTestCall(waker.testCalls().answer(peer, request.getTestCall()));
      case UNWAKEABLE -> reply.setUnwakeable(waker.unwakeable());
      case TIMETABLES -> reply.setTimetables(timekeeper.cover(authority.nowMillis()));
      default -> throw new IllegalArgumentException(request.getKindCase() + " is for another desk");
    };
  }

  /** The caller holds the ledger's lock. */
  Decreed listRoles(List<ListRole> byLogin) throws IOException {
    List<ListRole> orders = byLogin.stream().map(authority.ledger().logins::withUsers).toList();
    List<ListRole> whole = new ArrayList<>();
    for (ListRole order : orders) {
      timekeeper.check(order);
      whole.add(
          timekeeper.withThoseStillOn(
              authority.roleNamed(order.getName()), order, authority.nowMillis()));
    }
    Decreed changed = authority.listRoles(whole);
    List<DirectoryChange.Builder> tables = new ArrayList<>();
    for (ListRole order : orders) {
      timekeeper
          .changedBy(authority.roleNamed(order.getName()), order, authority.nowMillis())
          .ifPresent(it -> tables.add(DirectoryChange.newBuilder().setTimetable(it)));
    }
    if (!tables.isEmpty()) {
      authority.ledger().commit(tables);
    }
    return changed;
  }

  /** To be called every second. As any change does, it waits while the directory may be behind. */
  void keepTimetables(Copies copies) throws InterruptedException {
    for (Handover.Request request : timekeeper.due(authority.nowMillis())) {
      try {
        copies.requireFollowed();
        if (copies.whyBehind().isEmpty()) {
          authority.handOver(request);
        }
      } catch (IOException e) {
        LOG.warn("Could not hand {} over by its timetable: {}", request.role(), e.getMessage());
      }
    }
  }

  /** To be called every second. It waits as {@link #keepTimetables} does. */
  void passOverThoseWithNoDevice(Copies copies) throws IOException, InterruptedException {
    if (timekeeper.lapsesDue(authority.nowMillis()).isEmpty()) {
      return;
    }
    copies.requireFollowed();
    if (copies.whyBehind().isEmpty()) {
      synchronized (authority.ledger()) {
        authority.lapse(timekeeper.lapsesDue(authority.nowMillis()));
      }
    }
  }

  @Override
  public void close() {
    waker.close();
  }
}
