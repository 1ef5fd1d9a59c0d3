package org.chainmail.device.chain;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.store.DeviceStore;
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
   * branches of a fork can have different admins, and nothing shows which of them is right.
   */
  public static List<View> rivalsOf(ConversationState state) {
    List<View> siblings = siblingsOf(state);
    return siblings.isEmpty() || !isInUse(state.view(), state.user())
        ? List.of()
        : siblings.stream().filter(it -> isInUse(it, state.user())).toList();
  }

  /** The same, whether or not either is still in use. */
  public static List<View> siblingsOf(ConversationState state) {
    if (state.view().origin().predecessor().isEmpty()) {
      return List.of();
    }
    DeviceStore store = state.store();
    ConversationId first = Iterables.getFirst(state.parts().before(state.id()), state.id());
    List<Citing> all = all(store);
    return all.stream()
        .filter(own -> own.successor.equals(first))
        .flatMap(
            own -> all.stream().filter(other -> other.old.equals(own.old) && !other.equals(own)))
        .filter(other -> !isByStranger(other, state))
        .map(other -> store.view(state.parts().line(other.successor).getLast()))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Anyone can cite a predecessor. */
  private static boolean isByStranger(Citing other, ConversationState state) {
    View old = Objects.requireNonNullElse(state.store().view(other.old), state.view());
    return state.store().entries(other.successor, 0, 0).stream()
        .map(founding -> founding.entry().sender().subject())
        .anyMatch(
            founder -> !old.access().isMember(founder) && !state.view().access().isMember(founder));
  }

  private static boolean isInUse(View part, UserId user) {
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
