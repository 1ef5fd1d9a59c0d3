package org.chainmail.connectors.seating;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.chainmail.authority.lists.SeatList;
import org.chainmail.authority.lists.SheetFormat;
import org.chainmail.authority.staff.KnownPeople;
import org.chainmail.authority.staff.Logins;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.jspecify.annotations.Nullable;

/** A CSV file. The authority says whose each login is, since a login may have changed. */
public final class ListSource implements Source {
  /** A file that is still being written would unseat whoever is in its missing part. */
  private static final Duration AT_REST = Duration.ofSeconds(1);

  private static final Duration ASK_AGAIN = Duration.ofMinutes(1);

  private final AuthorityClient authority;
  private final Path file;
  private final SheetFormat format;
  private final Optional<SeatList.EmptyWard> emptyWard;
  private final Consumer<String> remarks;
  private @Nullable FileTime readAt;
  private @Nullable SeatList withStrangers;
  private long askAgainAtNanos;
  private List<WantedWard> wanted = List.of();

  public ListSource(
      AuthorityClient authority,
      Path file,
      SheetFormat format,
      Optional<SeatList.EmptyWard> emptyWard,
      Consumer<String> remarks) {
    this.authority = authority;
    this.file = file;
    this.format = format;
    this.emptyWard = emptyWard;
    this.remarks = remarks;
  }

  @Override
  public List<WantedWard> read() throws IOException, InterruptedException {
    FileTime now = Files.getLastModifiedTime(file);
    while (!now.equals(readAt)) {
      Thread.sleep(AT_REST);
      SeatList read = SeatList.read(file, format, emptyWard);
      FileTime after = Files.getLastModifiedTime(file);
      if (after.equals(now)) {
        read.remarks().forEach(remarks);
        resolve(read);
        readAt = now;
      }
      now = after;
    }
    if (withStrangers != null && System.nanoTime() - askAgainAtNanos >= 0) {
      resolve(withStrangers);
    }
    return wanted;
  }

  /** The list may have someone's new login before the authority does. */
  private void resolve(SeatList list) throws IOException {
    KnownPeople known = new KnownPeople(authority.people());
    wanted = wardsOf(list, known);
    boolean knowsAll =
        list.wards().values().stream()
            .flatMap(it -> it.keySet().stream())
            .allMatch(login -> known.called(login).isPresent());
    withStrangers = knowsAll ? null : list;
    askAgainAtNanos = System.nanoTime() + ASK_AGAIN.toNanos();
  }

  private static List<WantedWard> wardsOf(SeatList list, KnownPeople known) {
    Function<Set<String>, Set<UserId>> users =
        logins ->
            logins.stream()
                .map(
                    login ->
                        known
                            .called(login)
                            .map(it -> new UserId(it.getUser()))
                            .orElseGet(() -> Logins.userFor(login)))
                .collect(Collectors.toSet());
    Set<UserId> mayStay = users.apply(list.loginsAlone());
    List<WantedWard> wards = new ArrayList<>();
    list.wards()
        .forEach(
            (title, seats) ->
                wards.add(
                    new WantedWard(
                        "",
                        title,
                        users.apply(seats.keySet()),
                        users.apply(Maps.filterValues(seats, admin -> admin).keySet()),
                        mayStay,
                        list.wardsAlone().contains(title))));
    return wards;
  }
}
