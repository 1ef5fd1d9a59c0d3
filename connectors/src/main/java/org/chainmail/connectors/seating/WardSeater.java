package org.chainmail.connectors.seating;

import com.google.common.base.Joiner;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.chainmail.authority.lists.SeatList;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.Summary;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** Brings one ward into step, once. It blocks, and may be cut short anywhere. */
final class WardSeater {
  private final Device device;
  private final Duration patience;
  private final WantedWard wanted;
  private final WardFile.Ward record;
  private final List<String> deeds = new ArrayList<>();
  private final List<String> troubles = new ArrayList<>();

  WardSeater(Device device, Duration patience, WantedWard wanted, WardFile.Ward record) {
    this.device = device;
    this.patience = patience;
    this.wanted = wanted;
    this.record = record;
  }

  Seating.Report run() {
    try {
      if (wanted.members().size() + 2 > Limits.MEMBERS) { // Beside the service and a keeper.
        troubles.add("it has more people than a ward can hold");
      } else if (record.conversation != null || found()) {
        seat(newestPart());
      }
    } catch (TimeoutException _) {
      troubles.add("the relay did not answer in time");
    } catch (ExecutionException e) {
      troubles.add(String.valueOf(Throwables.getRootCause(e).getMessage()));
    } catch (ChainmailException | MalformedException e) {
      troubles.add(String.valueOf(e.getMessage()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      troubles.add("it was cut short");
    }
    return new Seating.Report(wanted, deeds, troubles);
  }

  private <T> T await(CompletableFuture<T> work)
      throws InterruptedException, ExecutionException, TimeoutException {
    return work.get(patience.toMillis(), TimeUnit.MILLISECONDS);
  }

  private boolean found() throws InterruptedException, ExecutionException, TimeoutException {
    Send founding =
        await(
            device.found(
                NewConversation.of(wanted.title(), List.of()), SendId.parse(record.founding)));
    Outcome outcome = founding.await(patience);
    if (outcome instanceof Outcome.Saved) {
      record.conversation = founding.conversation().id().toString();
      deeds.add("founded as " + record.conversation);
      return true;
    }
    if (outcome instanceof Outcome.Refused) {
      record.founding = SendId.random().toString(); // An id that was refused stays refused.
    }
    troubles.add("its founding is " + Wording.of(outcome));
    return false;
  }

  /** A restore continues a ward in another conversation. */
  private Summary newestPart() throws InterruptedException, ExecutionException, TimeoutException {
    Summary part =
        await(
            device
                .conversation(ConversationId.parse(String.valueOf(record.conversation)))
                .catchUp());
    while (part.successor().isPresent()) {
      part = await(device.conversation(part.successor().get()).catchUp());
    }
    return part;
  }

  private void seat(Summary now) throws InterruptedException, ExecutionException, TimeoutException {
    if (!now.isAdmin(device.user())) {
      troubles.add(device.user() + " is no longer an admin there");
      return;
    }
    Conversation ward = device.conversation(now.id());
    // An addition that is still pending must not land once its person has been forgotten.
    boolean isAtRest = await(ward.comingMembers()).isEmpty();
    Set<UserId> members = now.members().keySet();
    List<UserId> unlisted =
        those(members, it -> record.listed.contains(it.name()) && !wanted.members().contains(it));
    Predicate<UserId> mayStay = it -> wanted.allMayStay() || wanted.mayStay().contains(it);
    if (unlisted.stream().anyMatch(mayStay)) {
      troubles.add(
          "a row is half empty, so these stay: " + Joiner.on(", ").join(those(unlisted, mayStay)));
    }
    change(
        "removed",
        those(unlisted, mayStay.negate()),
        users -> ward.changeMembers(users, List.of()));
    change(
        "dismissed",
        those(
            wanted.members(),
            it ->
                now.isAdmin(it)
                    && record.admins.contains(it.name())
                    && !wanted.admins().contains(it)),
        users -> ward.changeRights(seats(users, false)));
    if (troubles.isEmpty() && isAtRest) {
      // A seat that a restore lost can be given again later, and must not pass for one made by
      // hand.
      boolean isRestored = !now.id().toString().equals(record.conversation);
      Set<UserId> forgettable = isRestored ? members : null;
      record.listed.removeIf(it -> isDone(it, wanted.members(), forgettable));
      record.admins.removeIf(it -> isDone(it, wanted.admins(), forgettable));
    }
    if (isAtRest) {
      add(ward, now);
    } else {
      troubles.add("an earlier change is still pending");
    }
    if (!SeatList.spelling(wanted.title()).equals(SeatList.spelling(String.valueOf(record.title)))
        && isSaved("renamed", ward.rename(wanted.title()))) {
      record.title = wanted.title();
    }
  }

  private static boolean isDone(
      String name, Set<UserId> stillWanted, @Nullable Set<UserId> forgettable) {
    UserId user = UserId.typed(name);
    return !stillWanted.contains(user) && (forgettable == null || forgettable.contains(user));
  }

  /** One who is not on the staff would have the whole change refused. */
  private void add(Conversation ward, Summary now)
      throws InterruptedException, ExecutionException, TimeoutException {
    List<UserId> absent = those(wanted.members(), it -> !now.members().containsKey(it));
    Set<UserId> strangers = new TreeSet<>();
    for (List<UserId> some : Lists.partition(absent, 400)) {
      strangers.addAll(await(device.colleagues().notOnStaff(some)));
    }
    if (!strangers.isEmpty()) {
      troubles.add("not on the staff: " + Joiner.on(", ").join(strangers));
    }
    change(
        "added",
        those(absent, it -> !strangers.contains(it) && !wanted.admins().contains(it)),
        users -> ward.changeMembers(List.of(), seats(users, false)));
    change(
        "made admin",
        those(wanted.admins(), it -> !strangers.contains(it) && !now.isAdmin(it)),
        users -> ward.changeMembers(List.of(), seats(users, true)));
  }

  private List<UserId> those(Collection<UserId> users, Predicate<UserId> which) {
    return users.stream().filter(it -> !it.equals(device.user())).filter(which).sorted().toList();
  }

  private static List<Control.Seat> seats(List<UserId> users, boolean admin) {
    return users.stream().map(user -> new Control.Seat(user, admin)).toList();
  }

  private void change(String deed, List<UserId> users, Function<List<UserId>, Send> how)
      throws InterruptedException {
    if (!users.isEmpty()) {
      var _ = isSaved(deed + " " + Joiner.on(", ").join(users), how.apply(users));
    }
  }

  /** A removal has no outcome while the witnesses are down, and the rest goes on. */
  private boolean isSaved(String deed, Send send) throws InterruptedException {
    Outcome outcome = send.await(patience);
    boolean saved = outcome instanceof Outcome.Saved;
    (saved ? deeds : troubles)
        .add(saved ? deed : "not yet %s (%s)".formatted(deed, Wording.of(outcome)));
    return saved;
  }
}
