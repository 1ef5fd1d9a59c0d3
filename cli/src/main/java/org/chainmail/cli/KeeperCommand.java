package org.chainmail.cli;

import java.io.IOException;
import java.util.Optional;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "keeper",
    description = "Show or name the records keeper, a member whom everyone can see.")
final class KeeperCommand extends AuthorityAction {
  @Parameters(
      arity = "0..1",
      paramLabel = "USER",
      description = "They can then read every ward, its history included.")
  @Nullable UserId user;

  @Option(names = "--chats", description = "And every one-to-one chat.")
  boolean chats;

  @Option(
      names = "--none",
      description = "Name nobody. Legal holds stay until a keeper lifts them.")
  boolean none;

  @Override
  int run(AuthorityClient authority) throws IOException {
    if ((none && user != null) || (chats && user == null)) {
      throw misuse("Give a USER, perhaps with --chats, or give --none.");
    }
    if (none || user != null) {
      Optional<UserId> former = policyAt(authority).flatMap(RecordsPolicy::keeper);
      authority.nameKeeper(Optional.ofNullable(user), chats);
      if (former.isPresent() && !former.get().equals(user) && !hasDevice(former.get(), authority)) {
        tell(
            "%1$s has no device, so nobody can seat the next keeper in a ward whose only member is %1$s. Enrol a device for %1$s, and open their spare key on it."
                .formatted(former.get()));
      }
    }
    Optional<RecordsPolicy> policy = policyAt(authority);
    Optional<UserId> keeper = policy.flatMap(RecordsPolicy::keeper);
    boolean coversChats = keeper.isPresent() && policy.orElseThrow().coversChats();
    print(
        keeper
            .map(
                it ->
                    "%s keeps the records of every ward%s."
                        .formatted(it, coversChats ? " and chat" : ""))
            .orElse("The hospital has no records keeper."),
        new JsonObject().put("keeper", keeper.orElse(null)).put("chats", coversChats));
    return Exit.DONE;
  }

  private static Optional<RecordsPolicy> policyAt(AuthorityClient authority) throws IOException {
    return Optional.of(authority.decrees().getRecordsPolicy())
        .filter(it -> !it.isEmpty())
        .map(it -> RecordsPolicy.decode(it.toByteArray()));
  }

  private static boolean hasDevice(UserId user, AuthorityClient authority) throws IOException {
    return authority.certificates(user).stream()
        .anyMatch(it -> it.role() == Role.DEVICE && !it.isSpareKey());
  }
}
