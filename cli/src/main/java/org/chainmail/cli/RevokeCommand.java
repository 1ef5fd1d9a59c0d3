package org.chainmail.cli;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.Revoke;
import org.chainmail.wire.directory.AuthorityClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "revoke", description = "Revoke a lost device, a server or a leaver, for good.")
@SuppressWarnings("NullAway.Init") // Picocli sets the required fields.
final class RevokeCommand extends AuthorityAction {
  private static final Pattern WHOLE_ID = Pattern.compile("\\p{XDigit}{64}");
  private static final Duration RECENT = Duration.ofDays(7);

  @Parameters(paramLabel = "NAME", description = "The user or server.")
  UserId name;

  @ArgGroup(multiplicity = "1")
  Scope scope;

  @Option(
      names = "--repeated",
      description = "A restore has lost this revocation, so it must not count only from now.")
  boolean repeated;

  static final class Scope {
    @Option(
        names = "--certificate",
        paramLabel = "ID",
        description =
            "One certificate, by 8 or more digits of the id that 'list' shows, or all of one that it lacks.")
    @Nullable String id;

    @Option(names = "--leaver", description = "All of a person's certificates and invitations.")
    boolean leaver;

    @Option(names = "--invitations", description = "Only a person's unused invitations.")
    boolean invitations;
  }

  @Override
  int run(AuthorityClient authority) throws IOException {
    if (authority.certificateIds(name).isEmpty()) { // It may be someone's later login.
      name = authority.person(name).map(it -> new UserId(it.getUser())).orElse(name);
    }
    if (scope.invitations) {
      authority.cancelInvitations(name);
      tell("No invitation issued so far for " + name + " will work.");
      return Exit.DONE;
    }
    if (scope.id != null) {
      revokeOne(scope.id, authority);
      return Exit.DONE;
    }
    Optional<PersonRecord> before = authority.person(name);
    boolean hadCertificates = !authority.certificateIds(name).isEmpty();
    List<Certificate> revoked = authority.revoke(name, order().setLeaver(true));
    revoked.forEach(certificate -> show("revoked ", certificate));
    if (before.isEmpty() && revoked.isEmpty()) {
      // A mistyped name must not look like a leaver who has been cut off.
      throw new CommandFailure(
          "%s now counts as a leaver, but was not in the directory. Check the name."
              .formatted(name));
    }
    tell(
        before.filter(PersonRecord::getLeft).isEmpty()
            ? "They drop out of their wards. One that has no other admin gets its longest-serving member."
            : name + " had already left" + (hadCertificates ? "." : ", and never had a device."));
    if (!revoked.isEmpty()) {
      cautionAfterARestore(authority);
    }
    return Exit.DONE;
  }

  /** Only the operator knows whether it is a repeat, and a revocation must not wait to ask. */
  private void cautionAfterARestore(AuthorityClient authority) throws IOException {
    long sinceMillis = System.currentTimeMillis() - RECENT.toMillis();
    if (!repeated
        && ResumeCommand.notices(authority).stream().anyMatch(it -> it.atMillis() > sinceMillis)) {
      tell(
          "This counts only from now. If it repeats a revocation that the recent restore lost, what was written in between counts as good, so have that checked. Repeat any others with --repeated.");
    }
  }

  private Revoke.Builder order() {
    return Revoke.newBuilder().setRepeated(repeated);
  }

  private void revokeOne(String id, AuthorityClient authority) throws IOException {
    List<Hash> known = authority.certificateIds(name);
    // An id that starts like a listed one is more likely that one, mistyped.
    if (WHOLE_ID.matcher(id).matches()
        && known.stream().noneMatch(it -> it.toString().regionMatches(true, 0, id, 0, 8))) {
      authority.revoke(name, order().setUnlisted(ByteString.fromHex(id)));
      tell("Revoked, although the directory listed no such certificate of " + name + ".");
      cautionAfterARestore(authority);
      return;
    }
    Hash chosen = Ids.only(known, it -> it, id, "chainmail authority list " + name);
    List<Certificate> revoked =
        authority.revoke(name, order().setCertificate(Protos.bytes(chosen)));
    revoked.forEach(certificate -> show("revoked ", certificate));
    if (revoked.isEmpty()) {
      tell("It was revoked already.");
    } else {
      cautionAfterARestore(authority);
    }
  }
}
