package org.chainmail.device.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.UserId;

/** The successors that admins have founded by hand, among this device's conversations. */
public final class Continuations {
  private static final String NOTE = "continuations";

  private record Citing(ConversationId old, ConversationId successor) {}

  private Continuations() {}

  /** The one in which a conversation goes on, as far as the device has seen. */
  public static Optional<ConversationId> of(View old, DeviceStore store) {
    return all(store).stream()
        .filter(each -> each.old.equals(old.id()))
        .map(Citing::successor)
        .filter(next -> isFoundedByAdmin(next, old, store))
        .findFirst();
  }

  static boolean isFoundedByAdmin(ConversationId successor, View old, DeviceStore store) {
    return store.entries(successor, 0, 0).stream()
        .anyMatch(first -> isFromAdmin(first.entry(), old, store));
  }

  /** Anyone can cite a predecessor, and so can an admin who was put out in lost entries. */
  public static boolean isFromAdmin(Entry first, View old, DeviceStore store) {
    WitnessedLosses lost = WitnessedLosses.of(old.id(), store);
    long head = old.head().index();
    return Stream.of(first)
        .filter(founding -> !old.access().revoked().contains(founding.header().device()))
        .map(founding -> founding.sender().subject())
        .filter(user -> lost.demotionsAfter(head).stream().noneMatch(it -> it.user().equals(user)))
        .filter(
            user -> lost.removalsAfter(head).stream().noneMatch(it -> it.removed().contains(user)))
        .anyMatch(
            user -> old.access().isAdmin(user) && !old.roster().cutoffs().isUnconfirmedAdmin(user));
  }

  /** Whether the shard has taken another founding in the place of this one. */
  public static boolean hasRival(ConversationId own, Control.Found found, DeviceStore store) {
    return found.terms().isSole()
        && all(store).stream()
            .filter(each -> each.old.equals(found.predecessor().orElseThrow().conversation()))
            .map(Citing::successor)
            .filter(other -> !other.equals(own) && other.shard() == own.shard())
            .flatMap(other -> store.entries(other, 0, 0).stream())
            .map(StoredEntry::entry)
            .filter(rival -> ((Control.Found) Control.of(rival)).terms().isSole())
            .anyMatch(
                rival ->
                    found.members().contains(new Control.Seat(rival.sender().subject(), true)));
  }

  /**
   * The newest parts of the user's other conversations that continue the same one as this. The two
   * branches of a fork can have different admins, and nothing shows which of them is right. A
   * restore can also hide a continuation until the old part has a successor.
   */
  static List<View> siblingsOf(ConversationState state) {
    return citingTheSame(state, other -> !isByStranger(other, state));
  }

  /** With those whose founders this device does not know, since a colleague's may. */
  public static List<View> possibleSiblingsOf(ConversationState state) {
    return citingTheSame(state, _ -> true);
  }

  private static List<View> citingTheSame(ConversationState state, Predicate<Citing> counts) {
    if (state.view().origin().predecessor().isEmpty()) {
      return List.of();
    }
    List<Citing> byHand = all(state.store());
    if (byHand.isEmpty()) {
      return List.of();
    }
    List<ConversationId> own = new ArrayList<>(state.parts().before(state.id()));
    own.add(state.id());
    return own.stream()
        .flatMap(part -> citedBy(part, state).stream())
        .flatMap(
            old -> {
              List<Citing> others = byHand.stream().filter(each -> each.old.equals(old)).toList();
              // Of two that follow a restore, one displaces the other.
              return others.stream().anyMatch(each -> own.contains(each.successor))
                  ? Stream.concat(others.stream(), afterRestore(old, state.store()))
                  : others.stream();
            })
        .filter(other -> !own.contains(other.successor) && counts.test(other))
        .map(other -> state.store().view(state.parts().line(other.successor).getLast()))
        .filter(Objects::nonNull)
        .toList();
  }

  private static Optional<ConversationId> citedBy(ConversationId part, ConversationState state) {
    return Optional.ofNullable(part.equals(state.id()) ? state.view() : state.store().view(part))
        .flatMap(view -> view.origin().predecessor())
        .map(Control.Predecessor::conversation);
  }

  /** A device that knows the old part to be forked may never check a claim. */
  private static Stream<Citing> afterRestore(ConversationId old, DeviceStore store) {
    KnownSuccessor known = KnownSuccessor.of(old, store);
    return known
        .successor()
        .map(Stream::of)
        .orElseGet(() -> known.claims().stream().map(KnownSuccessor.Claim::id).distinct())
        .map(next -> new Citing(old, next));
  }

  /**
   * Whether a continuation that a restore has closed should refuse its sends rather than go on,
   * since the same people, with the same rights, go on in the old part's successor. With any other
   * roster, someone whom it had left out could close the true ward.
   */
  public static boolean givesWay(ConversationState closed) {
    View view = closed.view();
    DeviceStore store = closed.store();
    return view.origin()
            .predecessor()
            .filter(cited -> cited.notice().isEmpty())
            .flatMap(cited -> closed.parts().successorOf(cited.conversation()))
            .map(next -> store.view(closed.parts().line(next).getLast()))
            .filter(other -> isInUse(other, closed.user()) && seatsIn(other).equals(seatsIn(view)))
            .filter(other -> of(other, store).isEmpty())
            .isPresent()
        && !LostHolds.binds(view, store)
        && store.pending(closed.id(), Integer.MAX_VALUE).stream()
            .allMatch(Continuations::canBeWrittenElsewhere);
  }

  private static List<Control.Seat> seatsIn(View part) {
    return part.access().members().keySet().stream()
        .map(user -> new Control.Seat(user, part.access().isAdmin(user)))
        .toList();
  }

  /** A correction, a hold or an erasure means something only in its own history. */
  private static boolean canBeWrittenElsewhere(Outgoing send) {
    return send.intent() instanceof Outgoing.Post post
        && Content.citationIn(post.payload()).isEmpty();
  }

  /** Anyone can cite a predecessor. */
  private static boolean isByStranger(Citing other, ConversationState state) {
    View old = Objects.requireNonNullElse(state.store().view(other.old), state.view());
    return state.store().entries(other.successor, 0, 0).stream()
        .map(founding -> founding.entry().sender().subject())
        .anyMatch(
            founder -> !old.access().isMember(founder) && !state.view().access().isMember(founder));
  }

  static boolean isInUse(View part, UserId user) {
    return part.access().isMember(user)
        && part.access().members().size() - (part.access().charter().keeper().isPresent() ? 1 : 0)
            > 1
        && !part.standing().isForked();
  }

  static void onFounded(ConversationId id, Control.Predecessor cited, DeviceStore store) {
    Citing citing = new Citing(cited.conversation(), id);
    save(Stream.concat(all(store).stream(), Stream.of(citing)).distinct().toList(), store);
  }

  private static List<Citing> all(DeviceStore store) {
    return store
        .note(NOTE, in -> in.list(d -> new Citing(ConversationId.read(d), ConversationId.read(d))))
        .orElseGet(() -> save(search(store), store));
  }

  /** Earlier releases kept no list. */
  private static List<Citing> search(DeviceStore store) {
    List<Citing> found = new ArrayList<>();
    for (ConversationId id : store.conversations()) {
      Optional.ofNullable(store.view(id))
          .flatMap(view -> view.origin().predecessor())
          .filter(cited -> cited.notice().isEmpty())
          .ifPresent(cited -> found.add(new Citing(cited.conversation(), id)));
    }
    return found;
  }

  private static List<Citing> save(List<Citing> all, DeviceStore store) {
    store.putNote(
        NOTE,
        new Encoder()
            .list(all, (each, out) -> each.successor.write(each.old.write(out)))
            .toBytes());
    return all;
  }
}
