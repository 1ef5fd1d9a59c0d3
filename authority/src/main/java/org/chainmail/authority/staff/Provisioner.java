package org.chainmail.authority.staff;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.OrderOrBuilder;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.Profile;
import org.chainmail.wire.authority.Provided.Problem;
import org.chainmail.wire.authority.Provision;

/** Takes the identity system's word on one person. */
record Provisioner(Books books, Disablings disablings) {
  private static final int MOST_BYTES = 16 << 10;

  /** {@code isRepeat} if an earlier try may have been carried out. Gives the profile. */
  Profile take(Provision word, boolean isRepeat) throws IOException, Objection {
    if (word.getSerializedSize() > MOST_BYTES) {
      throw new Objection(Problem.INVALID, "a person's record is " + MOST_BYTES + " bytes at most");
    }
    if (word.getUser().isEmpty()) {
      return create(word, isRepeat);
    }
    Profile before =
        (isRepeat && word.getDeletes()
                ? books.profiles().of(word.getUser())
                : books.profiles().live(word.getUser()))
            .orElseThrow(() -> new Objection(Problem.UNKNOWN, "there is no such user"));
    PersonRecord person = books.called(before.getUser()).orElseThrow();
    requireOrdinary(person);
    if (word.getDeletes()) {
      return commit(before.toBuilder().setDeleted(true), false, new Books.Step(), "deleted");
    }
    if (word.getVersion() != before.getVersion()) {
      throw new Objection(Problem.STALE, "it has been changed meanwhile");
    }
    try {
      // The provider's own id shows who it is, unless the account has been given to another.
      Order.Builder order = orderFor(word, person.getUser()).setRenamed(true);
      order.setRenumbered(
          Names.same(person.getName(), word.getName())
              || Recognition.shareAWord(person.getName(), word.getName()));
      return list(word, order, Optional.of(person), "changed");
    } catch (Objection e) {
      if (!word.getActive()) { // No doubt about the rest of a record keeps anyone in.
        var _ = commit(before.toBuilder(), false, new Books.Step(), "in doubt");
      }
      throw e;
    }
  }

  private Profile create(Provision word, boolean isRepeat) throws IOException, Objection {
    String login = Logins.folded(word.getLogin());
    if (login.isEmpty()) {
      throw new Objection(Problem.INVALID, "a user needs a login");
    }
    Recognition found =
        Recognition.of(login, word.getName(), numberIn(word), books, PersonRecord::getProvided);
    PersonRecord person = found.person().orElse(null);
    if (person == null) {
      String user = Logins.userFor(login).name();
      if (books.called(user).isPresent()) {
        throw new Objection(Problem.CONFLICT, login + " cannot be told from " + user);
      }
      return list(word, orderFor(word, user), Optional.empty(), "joins");
    }
    requireOrdinary(person);
    Optional<Profile> earlier = books.profiles().of(person.getUser());
    if (person.getProvided()) {
      return earlier
          .filter(it -> isRepeat && it.getAttributes().equals(word.getAttributes()))
          .orElseThrow(
              () ->
                  new Objection(
                      Problem.CONFLICT,
                      "%s is or was the login of \"%s\", and is never given to another"
                          .formatted(login, person.getName())));
    }
    boolean proven = found.proven() || earlier.filter(it -> isSameAccount(it, word)).isPresent();
    if (!proven && (earlier.isPresent() || person.getLeft())) {
      throw new Objection(
          Problem.CONFLICT,
          "%s was the login of \"%s\", and whoever gets it can read their conversations. Give a new person another, or the same one their staff number"
              .formatted(login, person.getName()));
    }
    Order.Builder order = orderFor(word, person.getUser()).setRenamed(proven);
    if (!proven && person.getStaffNumber().isEmpty()) {
      order.clearStaffNumber(); // As in a sync: it would later be taken for proof.
    }
    return list(word, order, Optional.of(person), "linked");
  }

  /** Entra's externalId is by default a part of the login, and so shows nothing. */
  private static boolean isSameAccount(Profile earlier, Provision word) {
    String id = word.getExternalId();
    return id.equals(earlier.getExternalId())
        && !Names.key(word.getLogin() + word.getName()).contains(Names.key(id))
        && id.chars().anyMatch(Character::isDigit)
        && id.length() >= 16;
  }

  private static void requireOrdinary(PersonRecord person) throws Objection {
    if (person.getService() || person.getKeeper()) {
      throw new Objection(
          Problem.FORBIDDEN,
          person.getUser() + " is a service or the records keeper, which only operators manage");
    }
  }

  private Optional<String> numberIn(Provision word) {
    return Optional.of(word.getStaffNumber())
        .filter(it -> StaffNumbers.isReal(it, other -> !books.numbered(other).isEmpty()));
  }

  private Order.Builder orderFor(Provision word, String user) {
    Order.Builder order =
        Order.newBuilder()
            .setUser(user)
            .setLogin(Logins.folded(word.getLogin()))
            .setName(word.getName())
            .setDepartment(word.getDepartment())
            .setTitle(word.getTitle());
    numberIn(word).ifPresent(order::setStaffNumber);
    return order;
  }

  private Profile list(
      Provision word, Order.Builder order, Optional<PersonRecord> known, String deed)
      throws IOException, Objection {
    Books.Step step = new Books.Step();
    boolean hasLeft = known.filter(PersonRecord::getLeft).isPresent();
    order.setReturning(
        hasLeft && (!word.getActive() || disablings.mayBringBack(new UserId(order.getUser()))));
    check(order.build(), known);
    if (!hasLeft || word.getActive()) {
      step.orders().add(order.build());
      known.ifPresent(it -> step.deeds().addAll(changes(it, order)));
    }
    Profile.Builder profile =
        books.profiles().of(order.getUser()).orElse(Profile.getDefaultInstance()).toBuilder()
            .setUser(order.getUser())
            .setExternalId(word.getExternalId())
            .setAttributes(word.getAttributes())
            .clearKeys()
            .addAllKeys(word.getKeysList())
            .clearDeleted();
    return commit(profile, word.getActive(), step, deed);
  }

  private void check(Order order, Optional<PersonRecord> known) throws Objection {
    try {
      for (String text :
          List.of(order.getLogin(), order.getName(), order.getDepartment(), order.getTitle())) {
        books.checkName(order.getUser(), text);
      }
    } catch (AuthorityRefusal e) {
      throw new Objection(Problem.INVALID, String.valueOf(e.getMessage()));
    }
    Optional<String> doubt = known.flatMap(it -> Recognition.doubtAbout(it, order));
    if (doubt.isPresent()) {
      throw new Objection(
          Problem.CONFLICT, doubt.get() + ". That is an option of 'chainmail authority invite'");
    }
    try {
      books.check(order);
    } catch (AuthorityRefusal e) {
      throw new Objection(Problem.CONFLICT, String.valueOf(e.getMessage()));
    }
  }

  private static List<String> changes(PersonRecord known, OrderOrBuilder order) {
    List<String> changes = new ArrayList<>();
    if (order.getReturning()) {
      changes.add("returning");
    }
    if (!order.getName().isEmpty() && !order.getName().equals(known.getName())) {
      changes.add("renamed");
    }
    if (!order.getLogin().equals(Logins.of(known))) {
      changes.add("login " + order.getLogin());
    }
    return changes;
  }

  private Profile commit(Profile.Builder profile, boolean active, Books.Step step, String deed)
      throws IOException {
    if (active) {
      disablings.enable(profile, step);
    } else {
      disablings.disable(profile, step);
    }
    if (step.deeds().isEmpty()
        && books.profiles().of(profile.getUser()).equals(Optional.of(profile.build()))) {
      return profile.build();
    }
    profile.setVersion(Math.max(books.nowMillis(), profile.getVersion() + 1));
    step.newRecord().setProfile(profile);
    String words =
        Stream.concat(Stream.of(profile.getUser(), deed), step.deeds().stream())
            .collect(Collectors.joining(", "));
    books.commit(new Books.Step(step.orders(), step.records(), List.of(words)), "provision");
    return profile.build();
  }
}
