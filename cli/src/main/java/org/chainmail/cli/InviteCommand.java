package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.chainmail.authority.lists.StaffList;
import org.chainmail.authority.staff.StaffNumbers;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.JudgedOrders;
import org.chainmail.wire.directory.Namesakes;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "invite",
    description = "Print an invitation, which enrols one device, once. Keep it as a password.")
final class InviteCommand extends AuthorityAction {
  @Parameters(paramLabel = "USER", arity = "0..1")
  @Nullable UserId user;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The name that colleagues see. Default: the one that they have.")
  String name = "";

  @Option(
      names = "--staff-number",
      paramLabel = "NUMBER",
      description = "Binds the login to this person, or checks that it is theirs.")
  @Nullable String number;

  @Option(
      names = "--service",
      description =
          "It is a program's account: no sync takes it for a leaver, and it is never an heir.")
  boolean service;

  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description = "In place of USER: a staff list. Prints a CSV file of invitations.")
  @Nullable Path staff;

  @Option(
      names = "--link",
      description = "Print it as a link, which enrols the browser that opens it.")
  boolean link;

  @Option(names = "--qr", description = "Print the link, and draw it as a QR code.")
  boolean qr;

  @Option(
      names = "--png",
      paramLabel = "FILE",
      description = "Print the link, and save its QR code.")
  @Nullable Path picture;

  @Mixin InvitationOptions options;

  @Override
  int run(AuthorityClient authority) throws IOException {
    String page = authority.site().getPage();
    boolean asLink = link || qr || picture != null;
    if (asLink && page.isEmpty()) {
      throw new CommandFailure("A link needs 'page' in the authority's settings.");
    }
    if (asLink && (staff != null || options.file != null)) {
      throw misuse("--link, --qr and --png are for one USER. A CSV file has a column of links.");
    }
    List<Invitation> invitations = options.apply(draft(authority), page);
    if (options.file != null) {
      return Exit.DONE;
    }
    if (staff != null && !json) {
      InvitationFile.table(invitations, page).forEach(out()::println);
    } else {
      for (Invitation invitation : invitations) {
        print(
            asLink ? drawn(invitation.linkAt(page)) : invitation.toText(), json(invitation, page));
      }
    }
    return Exit.DONE;
  }

  private String drawn(String address) throws IOException {
    if (picture != null) {
      PrivateFiles.write(picture, new QrSymbol(address).toPng());
    }
    return qr ? new QrSymbol(address).toText() + address : address;
  }

  private JudgedOrders draft(AuthorityClient authority) throws IOException {
    boolean confirms = options.returning || options.renamed || options.renumbered;
    if (user != null && staff == null) {
      Order.Builder order = Order.newBuilder().setUser(user.name()).setName(name.strip());
      boolean hasNumber = number != null && isReal(number.strip(), authority);
      if (number != null) {
        if (!number.isBlank() && !hasNumber && !options.withoutNumbers) {
          throw misuse(
              "'%s' is no staff number, so it cannot tell namesakes apart. Give one, or accept that with --without-numbers."
                  .formatted(number));
        }
        order.setStaffNumber(number.strip());
      }
      JudgedOrders draft =
          authority.draft(List.of(inviting(service ? order.setService(true) : order)));
      // The authority's own objection says more.
      if (!options.samePerson && draft.rulings().getFirst().getObjection().isEmpty()) {
        requireNoNamesake(authority, user, hasNumber);
      }
      return draft;
    }
    if (user != null || staff == null || !name.isEmpty() || number != null || service || confirms) {
      throw misuse("Give either USER, with any options about that one person, or --csv.");
    }
    StaffList list = options.read(staff, false, this::tell);
    Set<UserId> uninvited = options.possibleNamesakes(list, authority.people());
    InvitationOptions.tellOfUninvited(uninvited, this::tell);
    List<Order> orders =
        list.people().stream()
            .filter(person -> !uninvited.contains(person.user()))
            .map(person -> inviting(person.toOrder()))
            .toList();
    JudgedOrders draft = authority.draft(orders);
    list.requireApproved(orders, draft.rulings());
    tell("Inviting %d, by the column '%s'.".formatted(orders.size(), list.userHeading()));
    long nameless = orders.stream().filter(it -> it.getName().equals(it.getUser())).count();
    if (nameless > 0) {
      tell(nameless + " have no name in the list. --name-column says where names are.");
    }
    return draft;
  }

  private static boolean isReal(String number, AuthorityClient authority) throws IOException {
    String before = StaffNumbers.beforeNines(number).orElse(null);
    return before == null
        ? !StaffNumbers.isPlaceholder(number)
        : authority.people().stream()
            .anyMatch(it -> StaffNumbers.same(it.getStaffNumber(), before));
  }

  private void requireNoNamesake(AuthorityClient authority, UserId login, boolean hasNumber)
      throws IOException {
    PersonRecord known = authority.person(login).orElse(null);
    if (known != null && Namesakes.couldTake(known, hasNumber) && !confirmsAChangeTo(known)) {
      throw Namesakes.refusal(known);
    }
  }

  /**
   * An option that has nothing to permit may be a script's habit, and says nothing of who it is.
   */
  private boolean confirmsAChangeTo(PersonRecord known) {
    boolean hasName = !name.isBlank() && !name.strip().equals(known.getUser());
    boolean renames = hasName && !Names.samePerson(name.strip(), known.getName());
    boolean renumbers =
        number != null
            && !known.getStaffNumber().isEmpty()
            && !StaffNumbers.same(known.getStaffNumber(), number.strip());
    return (options.renamed && renames) || (options.renumbered && renumbers);
  }

  private Order inviting(Order.Builder order) {
    return options.confirmed(order.setInvitationMs(options.lifetime().toMillis()));
  }

  private static JsonObject json(Invitation invitation, String page) {
    JsonObject json =
        new JsonObject()
            .put("user", invitation.user())
            .put("name", invitation.terms().displayName())
            .put("expires", invitation.terms().expiry())
            .put("invitation", invitation.toText());
    return page.isEmpty() ? json : json.put("link", invitation.linkAt(page));
  }
}
