package org.chainmail.connectors.hl7;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Alert;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OtherReport;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Place;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/** Wards in memory. With a source of mishaps it refuses, delays and crashes at any step. */
final class PaperChat implements Chat {
  static final class Crash extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  record Sent(ConversationId ward, SendId id, Content content) {
    String text() {
      return content.text();
    }

    boolean urgent() {
      return content.urgent();
    }
  }

  final List<Sent> saved = new ArrayList<>();
  final Set<SendId> withdrawn = new HashSet<>();
  final Set<ConversationId> closed = new HashSet<>();
  final Map<String, byte[]> notes = new HashMap<>();
  final List<Patient> tags = new ArrayList<>();
  Random mishaps;

  /** Only a poster that has lost notes has reason to. */
  boolean mayRepeat;

  private final List<Sent> pending = new ArrayList<>();
  private final Set<SendId> refused = new HashSet<>();

  static ConversationId idOf(String ward) {
    return new ConversationId(0, Names.hashOf(ward));
  }

  List<Sent> standingIn(String ward) {
    return saved.stream()
        .filter(it -> it.ward.equals(idOf(ward)) && !withdrawn.contains(it.id))
        .toList();
  }

  /** What a reader shows on it. An index counts through all wards. */
  List<OtherReport> marksOn(Sent report) {
    List<OtherReport> later = new ArrayList<>();
    for (Sent lister : saved) {
      for (OtherReport it : lister.content.otherReports()) {
        if (lister.ward.equals(report.ward) && it.at().equals(Optional.of(postOf(report).at()))) {
          later.add(
              new OtherReport(
                  it.label(),
                  it.own(),
                  it.isOfAnotherTest(),
                  Optional.of(postOf(lister).at()),
                  true));
        }
      }
    }
    return OtherReport.merged(report.content.otherReports(), later);
  }

  void settle() {
    for (Sent sent : pending) {
      var _ = strikes(3) ? refused.add(sent.id) : saved.add(sent);
    }
    pending.clear();
  }

  @Override
  public Optional<Alert> alert() {
    return Optional.of(Alert.USUAL);
  }

  @Override
  public Optional<UserId> takerOf(Post post) {
    return Optional.empty();
  }

  @Override
  public Ward ward(ConversationId id) {
    return new Ward() {
      @Override
      public ConversationId id() {
        return id;
      }

      @Override
      public void save(SendId send, Content content, Patient patient) throws Rejection {
        mayCrash();
        if (mayRepeat && saved.stream().anyMatch(it -> it.id.equals(send))) {
          return;
        }
        tags.add(patient);
        if (fateOf(send) != Fate.Unsaved.NEVER_SENT) {
          throw new AssertionError("an id is used twice");
        }
        Sent sent = new Sent(id, send, Content.in(content.toPayload()).orElseThrow());
        if (closed.contains(id) || strikes(8)) {
          refused.add(send);
          throw Rejection.error("it was refused");
        }
        if (strikes(8)) {
          pending.add(sent);
          throw Rejection.noReceiptYet();
        }
        saved.add(sent);
        mayCrash();
      }

      @Override
      public void requireReaders() {
        mayCrash();
      }
    };
  }

  @Override
  public Fate fateOf(SendId send) {
    for (Sent sent : saved) {
      if (sent.id.equals(send)) {
        return new Fate.Saved(sent.text(), standingFor(postOf(sent).at().place()));
      }
    }
    if (pending.stream().anyMatch(it -> it.id.equals(send))) {
      return Fate.Unsaved.PENDING;
    }
    return refused.contains(send) ? Fate.Unsaved.REFUSED : Fate.Unsaved.NEVER_SENT;
  }

  @Override
  public void readOwn(Consumer<List<Post>> taker) {
    taker.accept(saved.stream().map(this::postOf).toList());
  }

  @Override
  public Optional<Post> standingFor(Place own) {
    return Optional.of(saved.get((int) own.index()))
        .filter(it -> !withdrawn.contains(it.id))
        .map(this::postOf);
  }

  private Post postOf(Sent sent) {
    Place place = new Place(sent.ward, saved.indexOf(sent));
    return new Post(new OtherReport.Posted(place, Names.hashOf(sent.id)), sent.id, sent.content);
  }

  @Override
  public Optional<byte[]> note(String name) {
    return Optional.ofNullable(notes.get(name));
  }

  @Override
  public void putNotes(Map<String, byte[]> more) {
    more.forEach(
        (name, note) -> {
          mayCrash();
          notes.put(name, note);
        });
  }

  private void mayCrash() {
    if (strikes(25)) {
      throw new Crash();
    }
  }

  private boolean strikes(int oneIn) {
    return mishaps != null && mishaps.nextInt(oneIn) == 0;
  }
}
