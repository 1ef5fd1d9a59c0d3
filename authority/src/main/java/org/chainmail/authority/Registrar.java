package org.chainmail.authority;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.chainmail.authority.staff.Logins;
import org.chainmail.authority.staff.Recognition;
import org.chainmail.authority.staff.StaffNumbers;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.frames.directory.Names;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Listing;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.Suspension;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.Invite;
import org.chainmail.wire.authority.Login;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.StaffNumber;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.Staff;

/**
 * What an operator's order about a person comes to. Conversations list their members by login, so
 * whoever is given a login reads all that was ever sent to it: one login is one person, for good.
 */
final class Registrar {
  /**
   * An order that passed. It is signed ahead, because applying a list holds up every revocation.
   *
   * @param known the person as they were when the change was made
   */
  record Approved(
      Order order,
      Optional<Invite> invited,
      Optional<Staff.Member> known,
      boolean hadNumber,
      DirectoryChange change) {
    /** An order's flags only permit. These say what it does. */
    Order asCarriedOut() {
      boolean hasName = !order.getName().isEmpty() && !order.getName().equals(order.getUser());
      return order.toBuilder()
          .setReturning(change.getReturnedCount() > 0)
          .setRenamed(hasName && known.filter(it -> !it.name().equals(order.getName())).isPresent())
          .setRenumbered(order.getRenumbered() && hadNumber && change.getStaffNumbersCount() > 0)
          .build();
    }
  }

  private final DirectoryState directory;
  private final StaffNumbers numbers;
  private final Logins logins;
  private final Serials serials;
  private final SigningKey key;

  Registrar(
      DirectoryState directory,
      StaffNumbers numbers,
      Logins logins,
      Serials serials,
      SigningKey key) {
    this.logins = logins;
    this.serials = serials;
    this.numbers = numbers;
    this.directory = directory;
    this.key = key;
  }

  void check(Order order) throws AuthorityRefusal {
    UserId user = new UserId(order.getUser());
    Vetting.checkDisplayName(user, order.getName());
    Vetting.checkDisplayName(user, order.getDepartment());
    Vetting.checkDisplayName(user, order.getStaffNumber());
    Vetting.checkDisplayName(user, order.getTitle());
    Staff.Member known = directory.staff().find(user.name()).orElse(null);
    checkSubject(user);
    checkLogin(order);
    if (known == null || order.getLeaves()) {
      return;
    }
    Optional<String> doubt = Recognition.doubtAbout(identityOf(known).build(), order);
    if (doubt.isPresent()) {
      throw new AuthorityRefusal(doubt.get());
    }
  }

  /** All that tells them from someone else. */
  PersonRecord.Builder identityOf(Staff.Member member) {
    String user = member.user().name();
    return PersonRecord.newBuilder()
        .setUser(user)
        .setLogin(logins.of(user).equals(user) ? "" : logins.of(user))
        .setName(member.name())
        .setLeft(member.left())
        .setStaffNumber(numbers.of(user));
  }

  /** No word may mean two people, whether as a login or as a user. */
  private void checkLogin(Order order) throws AuthorityRefusal {
    String user = order.getUser();
    if (changesLogin(order)) {
      requireLevelFour(directory, "a login that differs from the first");
      Vetting.checkDisplayName(user, order.getLogin());
    }
    for (String login : order.hasLogin() ? List.of(user, order.getLogin()) : List.of(user)) {
      String owner = logins.userOf(login);
      if (!owner.equals(user) && directory.staff().find(owner).isPresent()) {
        throw new AuthorityRefusal(
            "%s is the login of the user %s, and is never given to another"
                .formatted(login, owner));
      }
    }
  }

  private boolean changesLogin(Order order) {
    return order.hasLogin() && !order.getLogin().equals(logins.of(order.getUser()));
  }

  static void requireLevelFour(DirectoryState directory, String what) throws AuthorityRefusal {
    if (directory.level().isBelow(Level.FOUR)) {
      throw new AuthorityRefusal(what + " needs feature level 4. See docs/upgrading.md");
    }
  }

  /** For whom a certificate, a listing or a revocation is signed. Some old logins begin with @. */
  void checkSubject(UserId subject) throws AuthorityRefusal {
    if (subject.isReserved()
        || (subject.isRole() && directory.staff().find(subject.name()).isEmpty())) {
      throw new AuthorityRefusal("a login cannot start with @, which marks an on-call role");
    }
  }

  private boolean changesNumber(Order order) {
    return order.hasStaffNumber()
        && !StaffNumbers.same(numbers.of(order.getUser()), order.getStaffNumber());
  }

  /** Before logins were checked, two people could each be given an invitation for the same one. */
  void checkStillMeant(Invitation invitation) throws AuthorityRefusal {
    Order order =
        Order.newBuilder()
            .setUser(invitation.user().name())
            .setName(invitation.terms().displayName())
            .build();
    Optional<Staff.Member> known = directory.staff().find(order.getUser());
    if (known.filter(it -> !Names.samePerson(it.name(), nameAfter(order))).isPresent()) {
      throw new AuthorityRefusal("the invitation's login now has another name. Ask for another");
    }
  }

  /** An order that gives no name, or only the login, keeps the name that the person has. */
  String nameAfter(Order order) {
    return order.getName().isEmpty() || order.getName().equals(order.getUser())
        ? directory.staff().find(order.getUser()).map(Staff.Member::name).orElse(order.getUser())
        : order.getName();
  }

  /** Signs again only what no longer fits. A leaver may have gained an operator's certificate. */
  DirectoryChange.Builder merge(List<Approved> orders) {
    DirectoryChange.Builder change = DirectoryChange.newBuilder();
    for (Approved approved : orders) {
      Order order = approved.order;
      boolean fits =
          !order.getLeaves() && directory.staff().find(order.getUser()).equals(approved.known);
      change.mergeFrom((fits ? approved : sign(order, approved.invited)).change);
    }
    return change;
  }

  Approved sign(Order order, Optional<Invite> invited) {
    UserId user = new UserId(order.getUser());
    return sign(order, invited, serials.after(listedAt(user), directory.lastDeparture(user)));
  }

  /**
   * For a departure that was handed back. A second would drop them from wards that have taken them
   * back, and a later serial would outrank their return.
   */
  DirectoryChange.Builder leavingBy(Revocation departure) {
    UserId user = departure.subject();
    Order order = Order.newBuilder().setUser(user.name()).setLeaves(true).build();
    long serial = Math.max(departure.serial(), listedAt(user) + 1);
    DirectoryChange change = sign(order, Optional.empty(), serial).change;
    return change.toBuilder()
        .clearRevocations()
        .addAllRevocations(
            change.getRevocationsList().stream()
                .filter(it -> !Revocation.decode(it.toByteArray()).isDeparture())
                .toList());
  }

  /** Whether they are a leaver only by a departure that a restore had lost. */
  boolean mayHaveReturned(UserId user) {
    return directory.hasLeft(user)
        && directory.wasHandedBack(Revocation.idOfDeparture(user, directory.lastDeparture(user)));
  }

  /** For a return that was handed back after its departure. It outranks no other lost order. */
  DirectoryChange.Builder returning(UserId user) {
    Order order = Order.newBuilder().setUser(user.name()).setReturning(true).build();
    return sign(order, Optional.empty(), listedAt(user) + 1).change.toBuilder().clearRevocations();
  }

  private long listedAt(UserId user) {
    return directory.staff().find(user.name()).map(Staff.Member::serial).orElse(0L);
  }

  private Approved sign(Order order, Optional<Invite> invited, long serial) {
    UserId user = new UserId(order.getUser());
    Optional<Staff.Member> known = directory.staff().find(user.name());
    String name = nameAfter(order);
    String department =
        order.hasDepartment()
            ? order.getDepartment()
            : known.map(Staff.Member::department).orElse("");
    DirectoryChange.Builder change = DirectoryChange.newBuilder();
    boolean service =
        order.hasService() ? order.getService() : known.filter(Staff.Member::isService).isPresent();
    Listing.Standing standing =
        order.getLeaves()
            ? Listing.Standing.LEFT
            : service ? Listing.Standing.SERVICE : Listing.Standing.STAFF;
    String title =
        service || directory.level().isBelow(Level.FOUR)
            ? ""
            : order.hasTitle() ? order.getTitle() : known.map(Staff.Member::title).orElse("");
    boolean listedSo =
        known
            .filter(it -> !it.listing().isEmpty() && it.left() == order.getLeaves())
            .filter(it -> it.left() || it.isService() == service)
            .filter(it -> it.name().equals(name) && it.department().equals(department))
            .filter(it -> it.title().equals(title))
            .isPresent();
    if (!listedSo) {
      Listing listing =
          new Listing(user, name, title, department, standing, serial, new byte[0]).signedBy(key);
      change.addListings(Protos.bytes(listing.encode()));
    }
    if (order.getLeaves()) {
      personalCertificates(user).forEach(held -> change.addRevocations(revocation(held)));
      directory.retiredSpareKeys(user).forEach(held -> change.addRevocations(revocation(held)));
      // Wards may hold someone whom a restored directory has lost, and a lost return must not undo
      // this.
      if (known.filter(Staff.Member::left).isEmpty() || mayHaveReturned(user)) {
        change.addRevocations(departure(user, serial));
      }
    }
    if (!order.getLeaves() && directory.hasLeft(user)) {
      change.addReturned(user.name());
      Revocation back = Revocation.returnAfter(user, directory.lastDeparture(user), key);
      change.addRevocations(Protos.bytes(back.encode()));
      Suspension last = directory.suspensionOf(user);
      if (last.isInForce()) {
        change.addRevocations(
            Protos.bytes(last.next(false, false, serials.clock().millis()).of(user, key).encode()));
      }
    }
    // Only beside a listing, because alone it would also untie the login from its account.
    if (!listedSo
        && (order.getLeaves()
            || known.filter(it -> !Names.samePerson(it.name(), name)).isPresent())) {
      change.addUninvited(user.name());
    }
    if (changesNumber(order)) {
      change.addStaffNumbers(
          StaffNumber.newBuilder().setUser(user.name()).setNumber(order.getStaffNumber()));
    }
    if (changesLogin(order)) {
      change.addLogins(Login.newBuilder().setUser(user.name()).setLogin(order.getLogin()));
    }
    invited.ifPresent(change::addInvited);
    return new Approved(order, invited, known, !numbers.of(user.name()).isEmpty(), change.build());
  }

  /** Devices and operators' certificates, but not those of a server with the same name. */
  List<Certificate> personalCertificates(UserId user) {
    return directory.certificates(user).stream()
        .filter(c -> ServerRole.of(c.role()).isEmpty())
        .toList();
  }

  ByteString departure(UserId leaver, long serial) {
    return Protos.bytes(Revocation.departure(leaver, serial, key).encode());
  }

  /** Its revocation, after a word to any devices of that name that it was not one of them. */
  List<ByteString> itemsRevoking(Certificate certificate) {
    return certificate.role() == Role.DEVICE
            || directory.staff().find(certificate.subject().name()).isEmpty()
        ? List.of(revocation(certificate))
        : List.of(
            Protos.bytes(Revocation.noDevice(certificate.id(), key).encode()),
            revocation(certificate));
  }

  ByteString revocation(Certificate certificate) {
    return revocation(certificate.id(), certificate.subject());
  }

  ByteString revocation(Hash id, UserId subject) {
    return Protos.bytes(Revocation.issue(id, subject, key).encode());
  }
}
