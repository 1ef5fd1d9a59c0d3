package org.chainmail.cli;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.authority.lists.StaffPlan;
import org.chainmail.authority.staff.Logins;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.TextTable;
import org.chainmail.connectors.text.Wording;
import org.chainmail.frames.Folding;
import org.chainmail.frames.Protos;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.DeviceRecord;
import org.chainmail.wire.authority.Levels;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.ServerUse;
import org.chainmail.wire.directory.AuthorityClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "list",
    description = "List the staff, their devices, their open invitations, or the servers.")
final class ListCommand extends AuthorityAction {
  @Parameters(
      arity = "0..1",
      paramLabel = "NAME",
      description =
          "A login or a server, for its certificates. Or words of a name, to find people.")
  @Nullable String name;

  @Option(names = "--devices", description = "Every unrevoked device.")
  boolean devices;

  @Option(names = "--invitations", description = "Every invitation that could still be used.")
  boolean invitations;

  @Option(names = "--servers", description = "Every node's and witness's unrevoked certificates.")
  boolean servers;

  @Override
  int run(AuthorityClient authority) throws IOException {
    if (servers) {
      if (devices || invitations || name != null) {
        throw misuse("--servers goes alone");
      }
      for (String server :
          authority.levels(false).levels().getServersList().stream()
              .map(Levels.Server::getName)
              .distinct()
              .toList()) {
        UserId subject = new UserId(server);
        showServers(subject, authority.certificates(subject), authority);
      }
      return Exit.DONE;
    }
    if (devices && invitations) {
      throw misuse("give --devices or --invitations, not both");
    }
    if (name == null) {
      showAll(authority.people());
      return Exit.DONE;
    }
    String sought = name;
    Optional<UserId> login = MalformedException.orEmpty(() -> Optional.of(UserId.typed(sought)));
    if (login.isEmpty() || !showIfKnown(login.get(), authority)) {
      List<String> words = Folding.query(sought).words();
      List<PersonRecord> found =
          authority.people().stream().filter(it -> matches(it, words)).toList();
      if (found.isEmpty()) {
        tell("No person, and no unrevoked server, is called " + name + ".");
      } else {
        showAll(found);
      }
    }
    return Exit.DONE;
  }

  private static boolean matches(PersonRecord person, List<String> words) {
    String text =
        Folding.fold(
            String.join(
                " ",
                person.getUser(),
                person.getLogin(),
                person.getName(),
                person.getTitle(),
                person.getDepartment(),
                person.getStaffNumber()));
    return words.stream().allMatch(text::contains);
  }

  private boolean showIfKnown(UserId login, AuthorityClient authority) throws IOException {
    Optional<PersonRecord> person = authority.person(login);
    List<Certificate> held =
        authority.certificates(person.map(it -> new UserId(it.getUser())).orElse(login));
    if (invitations) {
      person.ifPresent(this::showInvitations);
    } else {
      person.ifPresent(this::showDevices);
      held.stream().filter(it -> it.role() == Role.OPERATOR).forEach(it -> show("", it));
      showServers(login, held, authority);
      if (person.isPresent() && held.isEmpty()) {
        tell(login + " has no unrevoked certificate.");
      }
    }
    return person.isPresent() || !held.isEmpty();
  }

  private void showServers(UserId subject, List<Certificate> held, AuthorityClient authority)
      throws IOException {
    List<Certificate> ofServers =
        held.stream().filter(it -> ServerRole.of(it.role()).isPresent()).toList();
    if (ofServers.isEmpty()) {
      return;
    }
    Map<Hash, ServerUse> uses =
        Maps.uniqueIndex(authority.serverUses(subject), it -> Protos.hash(it.getId()));
    for (Certificate server : ofServers) {
      ServerUse use = uses.get(server.id());
      if (use == null) {
        show("", server);
        continue;
      }
      long certified = use.getCertifiedMs();
      print(
          "%s  %s  certified %s  %s"
              .formatted(
                  server.id(),
                  Wording.name(server.role()) + "  " + subject,
                  certified == 0 ? "at an unknown time" : Wording.time(certified),
                  use.getInUse() ? "in use" : "not connected"),
          json(server).put("certified", Wording.instant(certified)).put("in_use", use.getInUse()));
    }
  }

  private void showAll(List<PersonRecord> people) {
    if (invitations) {
      people.forEach(this::showInvitations);
    } else if (devices) {
      people.forEach(this::showDevices);
    } else {
      showPeople(people);
    }
  }

  private void showPeople(List<PersonRecord> people) {
    TextTable table =
        new TextTable("USER", "STATE", "DEVICES", "INVITATIONS", "DEPARTMENT", "NAME");
    for (PersonRecord person : people) {
      int open = person.getInvitationsExpireMsCount();
      long held = StaffPlan.usableDevices(person);
      String state =
          person.getLeft()
              ? "left"
              : person.getSuspendedMs() > 0
                  ? "suspended"
                  : held > 0 ? "enrolled" : open > 0 ? "invited" : "listed";
      if (json) {
        out()
            .println(
                json(person)
                    .put("state", state)
                    .put("service", person.getService())
                    .put("staff_number", person.getStaffNumber())
                    .put("devices", held)
                    .put("invitations", open));
      } else {
        table.add(
            person.getUser(),
            person.getService() && !person.getLeft() && person.getSuspendedMs() == 0
                ? "service"
                : state,
            held,
            open,
            person.getDepartment(),
            person.getName() + (person.getLogin().isEmpty() ? "" : " <" + person.getLogin() + ">"));
      }
    }
    if (!json) {
      out().println(table);
    }
  }

  private void showDevices(PersonRecord person) {
    for (DeviceRecord device : person.getDevicesList()) {
      Hash id = Protos.hash(device.getId());
      print(
          "%s  device  %s  %s  %s"
              .formatted(
                  id,
                  person.getUser(),
                  person.getName(),
                  Wording.device(
                      device.getLabel(), device.getEnrolledMs(), device.getLastUsedMs())),
          new JsonObject()
              .put("certificate", id)
              .put("role", "device")
              .put("subject", person.getUser())
              .put("name", person.getName())
              .put("label", device.getLabel())
              .put("enrolled", Wording.instant(device.getEnrolledMs()))
              .put("last_used", Wording.instant(device.getLastUsedMs())));
    }
  }

  private void showInvitations(PersonRecord person) {
    for (long expiry : person.getInvitationsExpireMsList()) {
      print(
          "%s  %s  expires %s".formatted(person.getUser(), person.getName(), Wording.time(expiry)),
          json(person).put("expires", Instant.ofEpochMilli(expiry)));
    }
  }

  private static JsonObject json(PersonRecord person) {
    return new JsonObject()
        .put("user", person.getUser())
        .put("name", person.getName())
        .put("login", Logins.of(person))
        .put("title", person.getTitle())
        .put("department", person.getDepartment());
  }
}
