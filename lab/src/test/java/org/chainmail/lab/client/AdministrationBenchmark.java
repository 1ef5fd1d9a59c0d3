package org.chainmail.lab.client;

import static org.chainmail.lab.client.TimedHospital.PATIENCE;
import static org.chainmail.lab.client.TimedHospital.get;
import static org.chainmail.lab.client.TimedHospital.saved;
import static org.chainmail.lab.client.TimedHospital.time;
import static org.chainmail.lab.client.TimedHospital.until;

import com.google.common.collect.Lists;
import java.io.BufferedInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendOptions;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.directory.AuthorityClient;

/**
 * Times heirs, on-call roles, records and a restore on a real cluster of three nodes. Its arguments
 * are an empty folder and a scale: 1 for 60,000 staff and wards of 400, or 10.
 */
final class AdministrationBenchmark {
  private final TimedHospital hospital;
  private final AuthorityClient authority;
  private final int scale;

  private AdministrationBenchmark(TimedHospital hospital, int scale) {
    this.hospital = hospital;
    this.scale = scale;
    authority = hospital.authority;
  }

  public static void main(String[] args) throws Exception {
    try (TimedHospital hospital = new TimedHospital(args[0])) {
      new AdministrationBenchmark(hospital, Integer.parseInt(args[1])).run();
    }
    System.exit(0);
  }

  private void run() throws Exception {
    List<UserId> staff =
        IntStream.range(0, 60_000 * scale).mapToObj(n -> new UserId("user" + n)).toList();
    authority
        .draft(Lists.transform(staff, user -> Order.newBuilder().setUser(user.name()).build()))
        .apply();
    List<UserId> ward = staff.subList(0, 400 * scale - 2);
    // Their devices are never online, but every key is wrapped for them.
    hospital.certify(
        IntStream.range(0, ward.size() * 5 / 2).mapToObj(n -> ward.get(n % ward.size())).toList());
    Device ann = hospital.device("ann");
    Device ben = hospital.device("ben");
    onCall(staff, ann, ben);
    Conversation inherited = heirs(staff, ward, ben);
    records(ben, ann);
    restore(ben, inherited, ward);
  }

  private void onCall(List<UserId> staff, Device ann, Device ben) throws Exception {
    List<ListRole> roles =
        IntStream.range(0, 500 * scale)
            .mapToObj(
                n ->
                    ListRole.newBuilder()
                        .setName("Service " + n + " on call")
                        .addAllPeople(
                            Lists.transform(staff.subList(20 * n, 20 * n + 19), UserId::name))
                        .addPeople(n == 77 ? "ben" : "user1")
                        .build())
            .toList();
    time("list roles", () -> authority.listRoles(roles));
    UserId role =
        time("find a role", () -> get(ann.onCall().search("service 77 on", 5))).getFirst().role();
    time("hand over", () -> get(ben.onCall().handOver(role, ben.user(), Optional.empty())));
    time(
        "first message to a role", () -> saved(get(ann.onCall().writeTo(role)).send("chest pain")));
  }

  private Conversation heirs(List<UserId> staff, List<UserId> members, Device ben)
      throws Exception {
    Device admin = hospital.device("admin");
    Conversation ward =
        ben.conversation(
            get(admin.create(
                    "Ward 7", Stream.concat(members.stream(), Stream.of(ben.user())).toList()))
                .id());
    saved(ward.send("before"));
    List<Order> leavers =
        Stream.concat(
                Stream.of(admin.user()),
                IntStream.range(1, staff.size() / 100).mapToObj(n -> staff.get(100 * n)))
            .map(user -> Order.newBuilder().setUser(user.name()).setLeaves(true).build())
            .toList();
    time(
        "1% leave",
        () -> {
          authority.draft(leavers).apply();
          return true;
        });
    time(
        "heir and next message",
        () -> {
          until(() -> get(ward.catchUp()).isAdmin(ben.user()));
          return saved(ward.send("after"));
        });
    return ward;
  }

  private void records(Device ben, Device keeper) throws Exception {
    authority.nameKeeper(Optional.of(keeper.user()), false);
    List<UserId> members = List.of(keeper.user(), new UserId("user1"));
    List<Conversation> wards =
        IntStream.range(0, 1000 * scale)
            .mapToObj(n -> ben.create("Team " + n, members))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .toList();
    Conversation busy = wards.getFirst();
    send(busy, 18_000 * scale);
    Instant from = Instant.now();
    send(busy, 2000 * scale);
    keeper.catchUp().join();
    time("find records", () -> get(keeper.findRecords("team 77", Optional.of(ben.user()))));
    Path file = hospital.folder.resolve("extract");
    try (OutputStream out = Files.newOutputStream(file)) {
      time("extract", () -> keeper.conversation(busy.id()).extract(from, Instant.now(), out));
    }
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      time("audit", () -> (Audit.SoundExtract) get(keeper.audit()).check(in));
    }
    keeper.close();
  }

  private void restore(Device ben, Conversation ward, List<UserId> members) throws Exception {
    Device cy = hospital.device("cy");
    List<Conversation> own =
        IntStream.range(0, 50 * scale)
            .mapToObj(n -> get(cy.create("Own " + n, members.subList(1, 3))))
            .toList();
    hospital.backUp();
    own.forEach(each -> send(each, 100));
    send(ward, 100);
    cy.suspend();
    hospital.restore();
    until(ben::isOnline);
    time(
        "notice to first message",
        () -> {
          hospital.announceRestore();
          return ward.send("we go on", SendOptions.DEFAULT.withExpiry(PATIENCE))
              .settled()
              .thenApply(Outcome.Saved.class::cast)
              .join();
        });
    Device other = hospital.device("cy");
    time(
        "hand back",
        () -> {
          cy.resume();
          own.forEach(
              each ->
                  until(
                      () ->
                          get(other.conversation(each.id()).catchUp())
                              .head()
                              .equals(get(each.summary()).head())));
          return true;
        });
  }

  private static void send(Conversation conversation, int messages) {
    for (List<Integer> some :
        Lists.partition(IntStream.range(0, messages).boxed().toList(), 2000)) {
      saved(some.stream().map(n -> conversation.send("observation " + n)).toList().getLast());
    }
  }
}
