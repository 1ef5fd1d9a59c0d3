package org.chainmail.authority.staff;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.FindProvided;
import org.chainmail.wire.authority.Group;
import org.chainmail.wire.authority.GroupChange;
import org.chainmail.wire.authority.Profile;
import org.chainmail.wire.authority.Provided;
import org.chainmail.wire.authority.Provided.Problem;

/** Answers the requests of the SCIM server, and of the service that seats wards. */
public final class ProvisioningDesk {
  private static final int MOST_IN_A_PAGE = 200;

  private final Books books;
  private final Disablings disablings;

  public ProvisioningDesk(Books books) {
    this.books = books;
    disablings = new Disablings(books);
  }

  public Provided.Builder answer(AuthorityRequest request) throws IOException {
    boolean isRepeat = request.getEarlierTries() > 0;
    try {
      return switch (request.getKindCase()) {
        case PROVISION ->
            shown(
                List.of(new Provisioner(books, disablings).take(request.getProvision(), isRepeat)));
        case FIND_PROFILES -> find(request.getFindProfiles());
        case CHANGE_GROUP -> change(request.getChangeGroup(), isRepeat);
        case FIND_GROUPS ->
            books
                .groups()
                .find(request.getFindGroups(), user -> books.directory().hasLeft(new UserId(user)));
        default ->
            throw new IllegalArgumentException(request.getKindCase() + " is for another desk");
      };
    } catch (Objection e) {
      return e.toReply();
    }
  }

  static <T> List<T> page(Collection<T> all, FindProvided asked) {
    return all.stream()
        .skip(Integer.toUnsignedLong(asked.getSkip()))
        .limit(Math.min(Integer.toUnsignedLong(asked.getLimit()), MOST_IN_A_PAGE))
        .toList();
  }

  private Provided.Builder find(FindProvided asked) {
    Profiles profiles = books.profiles();
    Collection<Profile> found =
        switch (asked.getKeyCase()) {
          case ID -> profiles.live(asked.getId()).stream().toList();
          case NAME ->
              books.logins().userStillCalled(Logins.folded(asked.getName())).stream()
                  .flatMap(user -> profiles.live(user).stream())
                  .toList();
          case OTHER_KEY -> profiles.withKey(asked.getOtherKey());
          case KEY_NOT_SET -> profiles.all();
        };
    return shown(page(found, asked)).setTotal(found.size());
  }

  private Provided.Builder shown(List<Profile> profiles) {
    Provided.Builder reply = Provided.newBuilder();
    profiles.forEach(
        it -> reply.addProfiles(it.toBuilder().clearKeys().setActive(disablings.isActive(it))));
    return reply;
  }

  /** A member who is unknown holds up none of the others. */
  private Provided.Builder change(GroupChange asked, boolean isRepeat)
      throws IOException, Objection {
    Optional<Group> before = books.groups().find(asked.getId());
    if (asked.getDeletes() && isRepeat && before.isEmpty()) {
      return Provided.newBuilder();
    }
    try {
      for (String text : List.of(asked.getId(), asked.getName(), asked.getExternalId())) {
        books.checkName("the group", text);
      }
    } catch (AuthorityRefusal e) {
      throw new Objection(Problem.INVALID, String.valueOf(e.getMessage()));
    }
    List<String> unknown =
        asked.getAddedList().stream().filter(it -> books.profiles().of(it).isEmpty()).toList();
    if (unknown.isEmpty() || !asked.getCreates()) {
      List<String> known = asked.getAddedList().stream().filter(this::mayBeInAGroup).toList();
      Optional<GroupChange> effect =
          books.groups().effectOf(asked.toBuilder().clearAdded().addAllAdded(known).build());
      if (effect.isPresent()) {
        commit(effect.get(), before.map(Group::getName).orElse(asked.getName()));
      }
    }
    if (!unknown.isEmpty()) {
      throw new Objection(
          Problem.INVALID,
          "%d of the members are not users here, such as %s. %s"
              .formatted(
                  unknown.size(),
                  Ascii.truncate(unknown.getFirst(), 80, "..."),
                  asked.getCreates() ? "The group was not made" : "The rest was carried out"));
    }
    return Provided.newBuilder();
  }

  private boolean mayBeInAGroup(String user) {
    return books.profiles().of(user).filter(it -> !it.getDeleted() || it.getHeld()).isPresent();
  }

  private void commit(GroupChange effect, String name) throws IOException {
    Books.Step step = new Books.Step();
    step.newRecord().setGroup(effect);
    if (effect.getDeletes() || effect.getCreates()) {
      step.deeds().add(name + (effect.getDeletes() ? ", deleted" : ", made"));
    } else if (effect.hasName()) {
      step.deeds().add(name + ", named " + effect.getName());
    }
    effect.getRemovedList().forEach(user -> step.deeds().add(name + " loses " + user));
    effect.getAddedList().forEach(user -> step.deeds().add(name + " gains " + user));
    books.commit(step, "group");
  }
}
