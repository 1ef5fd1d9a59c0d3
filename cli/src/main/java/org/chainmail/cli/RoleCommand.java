package org.chainmail.cli;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.authority.RotaList;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Decreed;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.directory.AuthorityClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "role", description = "List the on-call roles, or say who may hold one.")
final class RoleCommand extends AuthorityAction {
  @Parameters(arity = "0..1", paramLabel = "NAME", description = "Such as \"Cardiology on call\".")
  @Nullable String name;

  @Option(
      names = "--people",
      paramLabel = "USER",
      split = ",",
      description = "All who may hold it from now on.")
  List<UserId> people = new ArrayList<>();

  @Option(names = "--end", description = "End the role. Its record stays.")
  boolean end;

  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description = "In place of NAME: a row for each role and person. Other roles stay.")
  @Nullable Path csv;

  @Mixin SheetOptions sheet = new SheetOptions();

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description =
          "How long an urgent message waits before it goes on to the backup. Default: 300.")
  @Nullable Duration patience;

  @Override
  int run(AuthorityClient authority) throws IOException {
    if (csv == null && name == null && people.isEmpty() && !end && patience == null) {
      showAll(authority.decrees());
      return Exit.DONE;
    }
    if (patience != null && patience.toSeconds() < 1) {
      throw misuse("--patience is at least 1 second");
    }
    int seconds = patience == null ? 0 : (int) patience.toSeconds();
    List<Rota> changed =
        authority.listRoles(
            orders().stream()
                .map(order -> order.toBuilder().setPatienceSeconds(seconds).build())
                .toList());
    changed.forEach(
        rota ->
            print(
                rota.name() + ": " + (rota.people().isEmpty() ? "ended" : logins(rota)),
                fields(rota)));
    if (changed.isEmpty()) {
      tell("Nothing has changed.");
    }
    return Exit.DONE;
  }

  private List<ListRole> orders() throws IOException {
    if (csv != null && name == null && people.isEmpty() && !end) {
      return RotaList.read(csv, sheet.format());
    }
    if (csv != null || name == null || end != people.isEmpty()) {
      throw misuse("Give a NAME with either --people or --end, or give --csv.");
    }
    return List.of(
        ListRole.newBuilder()
            .setName(name.strip())
            .addAllPeople(Lists.transform(people, UserId::name))
            .build());
  }

  private void showAll(Decreed decreed) {
    Map<UserId, Handover> newest = new HashMap<>();
    for (ByteString encoded : decreed.getHandoversList()) {
      Handover handover = Handover.decode(encoded.toByteArray());
      newest.put(handover.request().role(), handover);
    }
    TextTable table = new TextTable("ROLE", "HOLDER", "BACKUP", "PATIENCE", "LISTED");
    for (ByteString encoded : decreed.getRotasList()) {
      Rota rota = Rota.decode(encoded.toByteArray());
      Duty duty = new Duty(rota, Optional.ofNullable(newest.get(rota.role())));
      if (json && !duty.hasEnded()) {
        out()
            .println(
                fields(rota)
                    .put("holder", duty.holder().orElse(null))
                    .put("backup", duty.backup().orElse(null)));
      } else if (!duty.hasEnded()) {
        table.add(
            rota.name(),
            duty.holder().map(UserId::name).orElse("NOBODY"),
            duty.backup().map(UserId::name).orElse("-"),
            rota.patienceSeconds() + " s",
            logins(rota));
      }
    }
    if (!json) {
      out().println(table);
    }
  }

  private static String logins(Rota rota) {
    return String.join(", ", Lists.transform(rota.people(), UserId::name));
  }

  static JsonObject fields(Rota rota) {
    return new JsonObject()
        .put("role", rota.role())
        .put("name", rota.name())
        .put("people", rota.people())
        .put("patience", rota.patienceSeconds());
  }
}
