package org.chainmail.client.sqlite;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.primitives.Aead;
import org.chainmail.client.store.Notices;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoreFailure;
import org.chainmail.client.store.StoredLayouts;
import org.chainmail.device.sending.CopiedStore;
import org.chainmail.wire.identity.PrivateFiles;

/**
 * Replaces a damaged store. The relay has the conversations, and a device takes its next seq from
 * the verified chain, so it starts afresh as a new one would. Only its sends are worth saving.
 */
public final class Rebuild {
  private static final List<String> SUFFIXES =
      List.of("-wal", "-shm", "", CommitCount.SUFFIX, SqliteConnection.DAMAGE_MARK);

  private static final DateTimeFormatter FOLDER =
      DateTimeFormatter.ofPattern("'damaged-'uuuuMMdd-HHmmss-SSS", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  /** It names the folder that the damaged store goes to, until the new one is whole. */
  private static final String UNDER_WAY = ".rebuilding";

  private record Found(long number, byte[] id, byte[] box) {}

  private Rebuild() {}

  /** Whether the store is gone, or is known to be damaged. It does not open it. */
  public static boolean isNeeded(Path file) throws IOException {
    if (Files.exists(beside(file, UNDER_WAY))) {
      return true;
    }
    if (!Files.exists(file)) {
      return Files.exists(FileIdentity.markerOf(file));
    }
    // SQLite would fill a last page that is cut short with zeros. Its log mends one that it tore.
    boolean cutShort =
        Files.size(file) % SqliteConnection.PAGE_BYTES != 0
            && beside(file, "-wal").toFile().length() == 0;
    return cutShort || Files.exists(beside(file, SqliteConnection.DAMAGE_MARK));
  }

  /** The caller keeps other processes from doing the same. */
  public static void run(Path file, byte[] dataKey, Instant now) throws IOException {
    Path mark = beside(file, UNDER_WAY);
    if (!Files.exists(mark)) {
      PrivateFiles.write(mark, FOLDER.format(now).getBytes(StandardCharsets.UTF_8));
    }
    Path aside = file.resolveSibling(Files.readString(mark));
    PrivateFiles.createFolder(aside);
    boolean isAside = Files.exists(aside.resolve(file.getFileName()));
    for (String suffix : SUFFIXES) {
      Path part = beside(file, suffix);
      if (isAside) {
        Files.deleteIfExists(part); // A rebuild that was cut short has left it.
      } else if (Files.exists(part)) {
        Files.move(part, aside.resolve(part.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }
    Collection<Outgoing> sends = salvage(aside.resolve(file.getFileName()), dataKey);
    try (SqliteStore fresh = new SqliteStore(file, dataKey)) {
      fresh.begin();
      sends.forEach(fresh::put);
      new NotesApart(file).copyInto(fresh);
      CopiedStore.setBehind(true, fresh);
      String id = aside.getFileName().toString();
      Notices.add(
          fresh, new Notice(id, Notice.Kind.REBUILT, account(aside, sends), now.toEpochMilli()));
      fresh.commit();
    }
    Files.delete(mark);
    PrivateFiles.syncFolder(Objects.requireNonNull(file.toAbsolutePath().getParent()));
  }

  private static String account(Path aside, Collection<Outgoing> sends) {
    List<Outgoing> unsent =
        sends.stream()
            .filter(it -> !it.isEmpty() && !(it.outcome() instanceof Outcome.Saved))
            .toList();
    long messages = unsent.stream().filter(it -> it.intent() instanceof Outgoing.Post).count();
    return """
        This device's store was damaged, and what was left of it is now in %s, for 30 days. Conversations are \
        fetched and checked again. Lost are drafts, what was read here, and any earlier tamper \
        alarms. Unsent messages found: %d. Unfinished changes, such as removals: %d. Check the \
        conversation before you repeat one. Any others are lost, and a send that a program repeats \
        under its id may be posted twice.\
        """
        .formatted(aside, messages, unsent.size() - messages);
  }

  /** Reads from each end until it meets the damage. */
  private static Collection<Outgoing> salvage(Path damaged, byte[] dataKey) {
    SortedMap<Long, Outgoing> sends = new TreeMap<>();
    if (!Files.exists(damaged)) {
      return List.of();
    }
    String select = "SELECT number, id, value FROM sends WHERE number %s LIMIT 1";
    Map<String, Long> starts =
        Map.of("> ? ORDER BY number", 0L, "< ? ORDER BY number DESC", Long.MAX_VALUE);
    starts.forEach(
        (direction, start) -> {
          try (SqliteConnection db = SqliteConnection.forSalvage(damaged)) {
            SqliteConnection.Row<Found> read =
                row -> new Found(row.getLong(1), row.getBytes(2), row.getBytes(3));
            Optional<Found> next = db.first(select.formatted(direction), read, start);
            while (next.isPresent() && !sends.containsKey(next.get().number)) {
              Found found = next.get();
              usable(found, dataKey).ifPresent(send -> sends.put(found.number, send));
              next = db.first(select.formatted(direction), read, found.number);
            }
          } catch (StoreFailure _) {
            // That is as far as this end goes.
          }
        });
    return sends.values();
  }

  /** What was lost may have cancelled a pending send, so it is only settled, and never sent. */
  private static Optional<Outgoing> usable(Found found, byte[] dataKey) {
    return Optional.ofNullable(found.box)
        .filter(_ -> found.id != null)
        .flatMap(box -> Aead.open(dataKey, found.id, box))
        .map(StoredLayouts::decodeOutgoing)
        .map(send -> send.isPending() ? stopped(send) : send);
  }

  /** A change carries no id, so an earlier one on the chain could be taken for it. */
  private static Outgoing stopped(Outgoing send) {
    if (!(send.intent() instanceof Outgoing.Post)) {
      return send.settled(Outcome.UNKNOWN);
    }
    return send.stopReason() == null ? send.asExposed().stoppedFor(Refusal.SUPERSEDED) : send;
  }

  private static Path beside(Path file, String suffix) {
    return file.resolveSibling(file.getFileName() + suffix);
  }
}
