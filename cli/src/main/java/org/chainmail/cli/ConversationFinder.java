package org.chainmail.cli;

import com.google.common.base.Joiner;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Pages;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;

/**
 * Finds the conversation that a user means. Anyone can put anyone into a conversation of any title,
 * so a title leads a command that writes only to one that the user has taken part in or read.
 */
final class ConversationFinder {
  private static final Pattern WHOLE_ID =
      Pattern.compile("\\p{XDigit}{" + 2 * ConversationId.BYTES + "}");
  private static final int SHORTEST_PREFIX = 8;
  private static final int RECENT_ENTRIES = 1000;
  private static final Duration BRIEFLY = Duration.ofSeconds(5);
  private static final String WROTE = "cli.wrote.";
  private static final String READ = "cli.shown.";

  private enum Use {
    LOOK,
    WRITE,
    /** A message that cites no other. Only that starts a conversation with a role. */
    SEND_AFRESH,
    /** Such a message that is urgent. */
    CALL;

    boolean isAfresh() {
      return this == SEND_AFRESH || this == CALL;
    }
  }

  private final DeviceAction action;
  private final Device device;
  private Successors successors;

  ConversationFinder(DeviceAction action, Device device) {
    this.action = action;
    this.device = device;
    this.successors = new Successors(device, List.of());
  }

  Conversation toLookAt(String name) throws InterruptedException, ExecutionException {
    return find(name, Use.LOOK);
  }

  Conversation toWriteTo(String name) throws InterruptedException, ExecutionException {
    return unlessAlsoARole(name, find(name, Use.WRITE));
  }

  /** A repeat must not say that nothing was sent, since the first may land. */
  Conversation toRepeatIn(String name, boolean afresh)
      throws InterruptedException, ExecutionException {
    return find(name, afresh ? Use.SEND_AFRESH : Use.WRITE);
  }

  Conversation toSendAfreshTo(String name, boolean urgent)
      throws InterruptedException, ExecutionException {
    Conversation found = find(name, urgent ? Use.CALL : Use.SEND_AFRESH);
    if (urgent && isTitleOf(found, name) && device.isOnline()) {
      // It may be the user's first call to a role of that name, which then needs an id to offer.
      CompletableFuture<Optional<Duty>> role =
          device.onCall().named(name).exceptionally(_ -> Optional.empty());
      if (DeviceAction.finishes(role, Comparators.min(action.patience, BRIEFLY))
          && role.get().isPresent()) {
        Conversation call = action.await(device.onCall().writeTo(role.get().get().role()));
        throw bothTitleAndRole(name, found, call.id());
      }
    }
    return unlessAlsoARole(name, found);
  }

  private Conversation unlessAlsoARole(String name, Conversation found) {
    if (isTitleOf(found, name)) {
      for (Summary other : withRoleCalled(name)) {
        if (other.successor().isEmpty() && other.isAdmin(device.user())) {
          throw bothTitleAndRole(name, found, other.id());
        }
      }
    }
    return found;
  }

  private static boolean isTitleOf(Conversation found, String name) {
    return !startsId(name, found.id())
        && DeviceAction.stored(found)
            .filter(it -> it.title().equals(name) && it.duty().isEmpty())
            .isPresent();
  }

  private static CommandFailure bothTitleAndRole(
      String name, Conversation titled, ConversationId withRole) {
    return new CommandFailure(
        """
        Nothing was sent, because '%s' names both a role and a conversation. Give one of these ids instead.
        %s  the on-call role
        %s  the conversation with that title\
        """
            .formatted(name, withRole, titled.id()));
  }

  /** From the device's disk alone, since a device that connects sends what is in its outbox. */
  Conversation toCancelIn(String name) {
    if (WHOLE_ID.matcher(name).matches()) {
      return device.conversation(ConversationId.parse(name));
    }
    List<Summary> named = matching(name);
    if (named.isEmpty()) {
      named = withRoleCalled(name);
    }
    List<Summary> waiting = named.stream().filter(it -> hasPending(it.id())).toList();
    if (waiting.size() == 1) {
      return device.conversation(waiting.getFirst().id());
    }
    List<ConversationId> elsewhere =
        device.conversationIds().join().stream().filter(this::hasPending).toList();
    if (waiting.isEmpty() && !elsewhere.isEmpty()) {
      throw new CommandFailure(
          "Nothing was cancelled or sent. Nothing is pending under the name '%s', but something is in these:\n%s"
              .formatted(name, Joiner.on('\n').join(elsewhere)));
    }
    return device.conversation(only(name, waiting.isEmpty() ? named : waiting).id());
  }

  private boolean hasPending(ConversationId id) {
    return !OutboxCommand.pendingIn(device.conversation(id)).isEmpty();
  }

  private static boolean isCalled(Duty duty, String name) {
    return org.chainmail.frames.directory.Names.sameRole(duty.name(), name);
  }

  /** Where an index given with that name may count: an id names one part, and a title all. */
  static List<Conversation> partsNamed(Device device, String name, Conversation found) {
    return isIdOf(name, found) ? List.of(found) : Successors.partsOf(device, found);
  }

  static boolean isIdOf(String name, Conversation found) {
    return WHOLE_ID.matcher(name).matches() || startsId(name, found.id());
  }

  /** The user has been shown messages there, or that it has none, and so can write by title. */
  void onRead(Conversation conversation) {
    if (!isNoted(READ, conversation.id())) {
      note(READ, conversation.id());
    }
  }

  private Conversation find(String name, Use use) throws InterruptedException, ExecutionException {
    boolean writes = use != Use.LOOK;
    if (WHOLE_ID.matcher(name).matches()) {
      return device.conversation(ConversationId.parse(name));
    }
    List<Summary> known = matching(name);
    if (known.size() == 1
        && !Successors.isStopped(known.getFirst())
        && hasWrittenIn(known.getFirst())) {
      Summary last = known.getFirst();
      Optional<Conversation> same =
          startsId(name, last.id())
              ? Optional.of(device.conversation(last.id()))
              : unlessRenamed(last, writes);
      if (same.isPresent()) {
        return same.get();
      }
      known = matching(name);
    }
    // The one that is meant may be a conversation that this device has yet to hear of.
    boolean caughtUp = true;
    if (known.isEmpty() && use.isAfresh() && (hasCalled(name) || use == Use.CALL)) {
      // A call must not wait for a shard that it has nothing to do with.
      action.awaitConnectionOr(device, "Nothing was done.");
      caughtUp = DeviceAction.finishes(device.catchUp(), Comparators.min(action.patience, BRIEFLY));
      if (!caughtUp && !hasCalled(name) && roleNamed(name).isEmpty()) {
        action.await(device.catchUp());
        caughtUp = true;
      }
    } else if (known.isEmpty() || (writes && known.size() == 1)) {
      action.await(device.catchUp());
    } else {
      caughtUp = DeviceAction.finishes(device.catchUp(), action.patience);
    }
    Optional<Duty> role =
        isUnclaimed(name) && device.isOnline() ? roleNamed(name) : Optional.empty();
    if (role.isPresent() && use.isAfresh()) {
      return action.await(device.onCall().writeTo(role.get().role()));
    }
    List<Summary> candidates = new ArrayList<>(matching(name));
    if (!use.isAfresh() && isUnclaimed(name)) {
      withRole(name, role).stream()
          .filter(it -> candidates.stream().noneMatch(other -> other.id().equals(it.id())))
          .forEach(candidates::add);
    }
    if (role.isPresent() && candidates.isEmpty()) {
      throw new CommandFailure(
          "%s has no conversation with the role '%s' yet.".formatted(device.user(), name));
    }
    Summary found = only(name, candidates);
    if (writes && !startsId(name, found.id()) && !isChosen(found)) {
      throw new CommandFailure(
          """
          Nothing was sent. Someone else started '%s', and you have neither read nor written there.
          Its members are %s. If that is the one you mean, read it first, or give its id:
          %s\
          """
              .formatted(name, Joiner.on(", ").join(found.members().keySet()), found.id()));
    }
    Conversation conversation = device.conversation(found.id());
    return !caughtUp && found.title().equals(name)
        ? conversation.requiring(new Condition.Titled(name))
        : conversation;
  }

  private boolean hasCalled(String role) {
    return withRoleCalled(role).stream().anyMatch(it -> it.isAdmin(device.user()));
  }

  private List<Summary> withRoleCalled(String name) {
    return device.thread().call(core -> core.roles().withDuties()).join().stream()
        .filter(it -> it.duty().filter(duty -> isCalled(duty, name)).isPresent())
        .toList();
  }

  /** Whatever a name could lead to, as it is stored now. All, if it leads to nothing yet. */
  List<Summary> storedUnder(String name) {
    boolean isId = WHOLE_ID.matcher(name).matches();
    List<Summary> named =
        device.conversationsNamed(isId ? name.toLowerCase(Locale.ROOT) : name).join();
    List<Summary> called = withRoleCalled(name);
    return isId
            || !called.isEmpty()
            || named.stream().anyMatch(it -> it.title().equals(name) || startsId(name, it.id()))
        ? Stream.concat(named.stream(), called.stream()).toList()
        : device.conversations().join();
  }

  /** The user's own with a role, and if they are on its rota, each caller's. */
  private List<Summary> withRole(String name, Optional<Duty> role) {
    if (role.isEmpty() && device.isOnline()) {
      return List.of();
    }
    return device.conversations().join().stream()
        .filter(it -> it.successor().isEmpty() && it.members().containsKey(device.user()))
        .filter(
            it ->
                it.duty().filter(duty -> isCalled(duty, name)).isPresent()
                    // Until the device has fetched its rota, a role shows as a member.
                    || role.filter(duty -> it.members().containsKey(duty.role())).isPresent())
        .toList();
  }

  /** Another conversation may have taken the title since the device last heard. */
  private Optional<Conversation> unlessRenamed(Summary last, boolean writes)
      throws InterruptedException {
    Conversation conversation = device.conversation(last.id());
    try {
      // A send can wait for the check, so it need not use up its patience here.
      if (writes
          ? DeviceAction.finishes(conversation.catchUp(), Comparators.min(action.patience, BRIEFLY))
          : action.catchesUp(conversation)) {
        Summary now = conversation.summary().get();
        return Optional.of(conversation)
            .filter(_ -> now.title().equals(last.title()) && !Successors.isStopped(now));
      }
    } catch (ExecutionException _) {
      return Optional.empty(); // The relay no longer has it for this user.
    }
    return Optional.of(conversation.requiring(new Condition.Titled(last.title())));
  }

  /** Whether no conversation that the user has taken part in or read has that name. */
  private boolean isUnclaimed(String name) {
    return matching(name).stream()
        .noneMatch(summary -> startsId(name, summary.id()) || isChosen(summary));
  }

  Optional<Duty> roleNamed(String name) throws InterruptedException, ExecutionException {
    return action.await(device.onCall().named(name));
  }

  private Summary only(String name, List<Summary> found) {
    if (found.isEmpty()) {
      throw new CommandFailure(
          "%s has no conversation '%s'. 'chainmail status' lists them, and says if one still lacks the key to its title."
              .formatted(device.user(), name));
    }
    if (found.size() > 1) {
      throw new CommandFailure(
          "'%s' could be any of these. Give the id instead.\n%s"
              .formatted(name, Wording.table(found)));
    }
    return found.getFirst();
  }

  private List<Summary> matching(String name) {
    List<Summary> all = device.conversationsNamed(name).join();
    successors = new Successors(device, all);
    // A successor that this device is founding has the title already, and no chain to link it yet.
    boolean isRestored =
        all.stream().anyMatch(it -> it.title().equals(name) && it.restore().isPresent());
    return all.stream()
        .filter(
            summary ->
                startsId(name, summary.id())
                    || (summary.title().equals(name)
                        && successors.of(summary).isEmpty()
                        && !Successors.isRetired(summary, all, device.user())
                        && !(isRestored && summary.head().index() < 0)))
        .toList();
  }

  private boolean isChosen(Summary summary) {
    return isNoted(READ, summary.id())
        || hasWrittenIn(summary)
        || successors
            .predecessorOf(summary)
            .filter(old -> isChosen(old) && hasNoStrangers(summary, old))
            .isPresent();
  }

  /**
   * Devices check the members of a restore's own successor. Anyone who was an admin when the old
   * conversation stopped can found another, with whom they like, even from a revoked device.
   */
  private static boolean hasNoStrangers(Summary next, Summary old) {
    return old.successor().equals(Optional.of(next.id()))
        || next.members().keySet().stream()
            .allMatch(
                user ->
                    next.isOnlyKeeper(user)
                        || (old.members().containsKey(user) && !old.unconfirmed().contains(user)));
  }

  private static boolean startsId(String name, ConversationId id) {
    return name.length() >= SHORTEST_PREFIX && id.toString().startsWith(name);
  }

  /** Whether the user, on any device, founded it or wrote one of its recent messages. */
  private boolean hasWrittenIn(Summary summary) {
    if (isNoted(WROTE, summary.id())) {
      return true;
    }
    Conversation conversation = device.conversation(summary.id());
    long recent = Math.max(summary.oldest(), summary.shown() - RECENT_ENTRIES);
    boolean wrote =
        (summary.oldest() == 0 && holdsOwn(conversation.from(0, 1).join()))
            || Iterables.any(
                Pages.eachMessage(conversation, recent, summary.shown()),
                it -> it.author().equals(device.user()));
    if (wrote) {
      note(WROTE, summary.id());
    }
    return wrote;
  }

  private boolean holdsOwn(List<Item> items) {
    return items.stream()
        .filter(item -> item.index() == 0 || item instanceof Message)
        .anyMatch(item -> item.sender().subject().equals(device.user()));
  }

  private boolean isNoted(String what, ConversationId id) {
    return device.note(what + id).join().isPresent();
  }

  private void note(String what, ConversationId id) {
    device.putNote(what + id, new byte[0]).join();
  }
}
