package org.chainmail.authority.push;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.authority.notes.Notes;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Mutes;
import org.chainmail.protocol.OffDuty;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AttentionNews;
import org.chainmail.wire.authority.GoOffDuty;
import org.chainmail.wire.authority.Mute;
import org.chainmail.wire.authority.UserAttention;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.waking.AttentionRecords;

/** Signs and keeps what each user has muted, and until when they are off duty. Thread-safe. */
public final class AttentionRegister {
  private static final Duration LONGEST_ABSENCE = Duration.ofDays(366);
  private static final int NEWS_BYTES = 1 << 20;
  public static final String NOTES = "attention";

  private final Notes notes;
  private final SoundNotes<UserAttention> sound;
  private final DirectoryState directory;
  private final SigningKey key;
  private final InstantSource clock;
  private final NavigableMap<Long, UserId> bySerial = new TreeMap<>();
  private long sumOfSerials;

  public AttentionRegister(
      Notebook notebook, DirectoryState directory, SigningKey key, InstantSource clock)
      throws IOException {
    notes = notebook.notes(NOTES);
    sound = new SoundNotes<>(NOTES, notes, AttentionRegister::read);
    this.directory = directory;
    this.key = key;
    this.clock = clock;
  }

  /**
   * No succession upholds these, since they are not in the directory. Does nothing a second time.
   */
  public synchronized void signAllAgain(Notebook notebook) throws IOException {
    Notes signedBy = notebook.notes("attention-keys");
    Hash own = Hash.of(key.publicKey());
    if (signedBy.all().containsKey(own)) {
      return;
    }
    for (UserAttention held : sound.all()) {
      long serial = nextSerial();
      UserAttention.Builder next = held.toBuilder().setSerial(serial);
      if (!held.getMutes().isEmpty()) {
        Mutes was = Mutes.decode(held.getMutes().toByteArray());
        next.setMutes(Protos.bytes(Mutes.issue(was.user(), serial, was.muted(), key).encode()));
      }
      if (!held.getOffDuty().isEmpty()) {
        OffDuty was = OffDuty.decode(held.getOffDuty().toByteArray());
        next.setOffDuty(
            Protos.bytes(
                OffDuty.issue(was.user(), serial, was.untilMillis(), was.cover(), key).encode()));
      }
      var _ = replace(held, next);
    }
    signedBy.put(own, Protos.bytes(own));
  }

  public synchronized UserAttention mute(UserId user, Mute asked) throws IOException {
    UserAttention held = of(user);
    Set<ConversationId> muted = new LinkedHashSet<>();
    if (!held.getMutes().isEmpty()) {
      muted.addAll(Mutes.decode(held.getMutes().toByteArray()).muted());
    }
    asked.getUnmutedList().forEach(id -> muted.remove(Protos.conversation(id)));
    asked.getMutedList().forEach(id -> muted.add(Protos.conversation(id)));
    if (muted.size() > Mutes.MOST) {
      throw new AuthorityRefusal("you can mute " + Mutes.MOST + " conversations at most");
    }
    Mutes mutes = Mutes.issue(user, nextSerial(), muted, key);
    return replace(
        held, held.toBuilder().setSerial(mutes.serial()).setMutes(Protos.bytes(mutes.encode())));
  }

  public synchronized UserAttention goOffDuty(UserId user, GoOffDuty asked) throws IOException {
    long until = asked.getUntilMs();
    long now = clock.millis();
    if (until != 0 && (until <= now || until > now + LONGEST_ABSENCE.toMillis())) {
      throw new AuthorityRefusal("you can be off duty until a time in the coming year");
    }
    Optional<UserId> cover =
        Optional.of(asked.getCover()).filter(it -> until != 0 && !it.isEmpty()).map(UserId::new);
    if (cover.isPresent()) {
      checkCover(user, cover.get());
    }
    UserAttention held = of(user);
    OffDuty record = OffDuty.issue(user, nextSerial(), until, cover, key);
    return replace(
        held,
        held.toBuilder().setSerial(record.serial()).setOffDuty(Protos.bytes(record.encode())));
  }

  /** Of records that a restore may have lost, keeps those that are newer than its own. */
  public synchronized void takeBack(AttentionNews offered) throws IOException {
    Trust trust = new Trust(key.publicKey(), Ed25519.fastest());
    for (UserAttention each : offered.getChangedList()) {
      UserId user = new UserId(each.getUser());
      UserAttention note = of(user);
      AttentionRecords held = AttentionRecords.of(note);
      AttentionRecords given = AttentionRecords.of(each);
      if (held.lacksAnyOf(given)) { // Most are not, and need no signature checked.
        AttentionRecords newest = held.withNewerOf(given.authenticFor(user, trust));
        if (held.lacksAnyOf(newest)) {
          UserAttention.Builder next = newest.toMessage(user);
          var _ = replace(note, next.setSerial(Math.max(nextSerial(), next.getSerial())));
        }
      }
    }
  }

  private void checkCover(UserId user, UserId cover) throws IOException {
    if (cover.equals(user)) {
      throw new AuthorityRefusal("you cannot cover for yourself");
    }
    if (directory.devices(cover).isEmpty()) {
      throw new AuthorityRefusal(
          cover + " is not on the staff or has no device, and so cannot cover");
    }
    if (isOffDuty(cover)) {
      throw new AuthorityRefusal(cover + " is off duty too, and so cannot cover");
    }
  }

  public List<UserId> sparedAmong(List<UserId> called) {
    return OffDuty.sparedAmong(
        called,
        this::isOffDuty,
        user ->
            directory.isSuspended(user)
                || directory.staff().find(user.name()).filter(it -> !it.left()).isEmpty());
  }

  /** A record that cannot be read spares nobody. */
  boolean isOffDuty(UserId user) {
    ByteString record;
    try {
      record = of(user).getOffDuty();
    } catch (IOException _) {
      return false;
    }
    return !record.isEmpty() && OffDuty.decode(record.toByteArray()).holdsAt(clock.millis());
  }

  public synchronized AttentionNews after(long serial) throws IOException {
    AttentionNews.Builder news =
        AttentionNews.newBuilder().setNewest(newestSerial()).setSum(sumOfSerials);
    int bytes = 0;
    for (UserId user : bySerial.tailMap(serial, false).values()) {
      UserAttention changed = of(user);
      news.addChanged(changed);
      bytes += changed.getSerializedSize();
      if (bytes > NEWS_BYTES) {
        break;
      }
    }
    return news.build();
  }

  /** The notes are first gone through here, so that taking the lead does not wait for that. */
  private long newestSerial() throws IOException {
    if (bySerial.isEmpty()) {
      for (UserAttention each : sound.all()) {
        bySerial.put(each.getSerial(), new UserId(each.getUser()));
        sumOfSerials += AttentionRecords.of(each).sumOfSerials();
      }
    }
    return bySerial.isEmpty() ? 0 : bySerial.lastKey();
  }

  /** A time, so that none is used again after a restore. */
  private long nextSerial() throws IOException {
    return Math.max(clock.millis(), newestSerial() + 1);
  }

  private UserAttention replace(UserAttention held, UserAttention.Builder next) throws IOException {
    UserId user = new UserId(held.getUser());
    notes.put(keyOf(user), next.build().toByteString());
    sumOfSerials +=
        AttentionRecords.of(next.build()).sumOfSerials() - AttentionRecords.of(held).sumOfSerials();
    bySerial.remove(held.getSerial());
    bySerial.put(next.getSerial(), user);
    return next.build();
  }

  private UserAttention of(UserId user) throws IOException {
    return sound
        .get(keyOf(user))
        .orElseGet(() -> UserAttention.newBuilder().setUser(user.name()).build());
  }

  /** Throws unless every part of it can be read. */
  public static UserAttention read(ByteString note) throws InvalidProtocolBufferException {
    UserAttention held = UserAttention.parseFrom(note);
    return AttentionRecords.of(held)
        .toMessage(new UserId(held.getUser()))
        .setSerial(held.getSerial())
        .build();
  }

  private static Hash keyOf(UserId user) {
    return Hash.digest(user.name().getBytes(UTF_8));
  }
}
