package org.chainmail.lab.client;

import static org.chainmail.lab.client.TimedHospital.get;
import static org.chainmail.lab.client.TimedHospital.time;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;

/**
 * Times {@code chainmail seat} on a real cluster of three nodes, from a checkout. Its arguments are
 * an empty folder, the number of wards, and the number of people in each.
 */
final class SeatingBenchmark {
  private SeatingBenchmark() {}

  public static void main(String[] args) throws Exception {
    int wards = Integer.parseInt(args[1]);
    List<UserId> staff =
        IntStream.range(0, wards * Integer.parseInt(args[2]))
            .mapToObj(n -> new UserId("user" + n))
            .toList();
    try (TimedHospital hospital = new TimedHospital(args[0])) {
      hospital
          .authority
          .draft(Lists.transform(staff, user -> Order.newBuilder().setUser(user.name()).build()))
          .apply();
      // Their devices are never online, but every key is wrapped for them.
      List<Credentials> devices =
          hospital.certify(
              IntStream.range(0, staff.size() * 5 / 2)
                  .mapToObj(n -> staff.get(n % staff.size()))
                  .toList());
      Path home = hospital.enrol("wards");
      hospital
          .authority
          .draft(List.of(Order.newBuilder().setUser("wards").setService(true).build()))
          .apply();

      Path first = list(hospital.folder.resolve("first.csv"), staff, n -> n % wards);
      Path second =
          list(hospital.folder.resolve("second.csv"), staff, n -> (n < wards ? n + 1 : n) % wards);
      time("found and seat every ward", () -> seat(first, home));
      requireKeys(hospital, devices.subList(0, wards));
      time("find that nothing has changed", () -> seat(first, home));
      time("move one person out of each ward and into the next", () -> seat(second, home));
    }
    System.exit(0);
  }

  /** One member of each ward, who has nobody to ask once the service has ended. */
  private static void requireKeys(TimedHospital hospital, List<Credentials> members) {
    for (Credentials member : members) {
      try (Device device = Device.with(member, new MemoryStore()).host(hospital.host).open()) {
        get(device.catchUp());
        if (get(device.conversations()).getFirst().title().isEmpty()) {
          throw new IllegalStateException(device.user() + " was given no key");
        }
      }
    }
  }

  private static Path list(Path file, List<UserId> staff, IntUnaryOperator wardOf)
      throws IOException {
    Stream<String> rows =
        IntStream.range(0, staff.size())
            .mapToObj(n -> staff.get(n) + ",Ward " + wardOf.applyAsInt(n));
    return Files.write(file, Stream.concat(Stream.of("login,ward"), rows).toList());
  }

  /** Gives the file that says what it did. */
  private static Path seat(Path list, Path home) throws IOException, InterruptedException {
    Path log = list.resolveSibling("seating.log");
    String state = list.resolveSibling("wards.json").toString();
    int status =
        new ProcessBuilder(
                "dist/chainmail",
                "seat",
                "--once",
                "--csv=" + list,
                "--state=" + state,
                "--home=" + home,
                "--dir=" + list.resolveSibling("cluster"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .start()
            .waitFor();
    if (status != 0) {
      throw new IOException("the service left something undone: see " + log);
    }
    return log;
  }
}
