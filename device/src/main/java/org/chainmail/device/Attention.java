package org.chainmail.device;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Summary;
import org.chainmail.client.people.Absence;
import org.chainmail.client.people.Person;
import org.chainmail.device.directory.DirectoryLookups;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.device.link.Requests;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Mutes;
import org.chainmail.protocol.OffDuty;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AttentionNews;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.GoOffDuty;
import org.chainmail.wire.authority.Mute;
import org.chainmail.wire.authority.PushSubscription;
import org.chainmail.wire.authority.UserAttention;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.Lookup;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/**
 * What may disturb this device's user, under the rules of {@link DeviceCore}. The authority keeps
 * and signs their mutes and their time off duty, and the relay brings those to each of their
 * devices.
 */
public final class Attention {
  private static final String MUTES = "mutes";
  private static final String OFF_DUTY = "off-duty";
  private static final String WOKEN = "woken-by-every-message";

  private static final long SIGN_OF_LIFE_MILLIS = 2000;

  /** A gateway ends a watch that has not been renewed for half as long again. */
  private static final long RENEWAL_MILLIS = 60_000;

  private final DeviceParts parts;
  private boolean inUse = true;

  /** Set once the relay has been told whether the page is in use. */
  private @Nullable Task signOfLife;

  private @Nullable Task renewal;

  Attention(DeviceParts parts) {
    this.parts = parts;
  }

  public boolean isMuted(Summary conversation) {
    return stored(MUTES)
        .map(Mutes::decode)
        .filter(it -> it.covers(conversation.id(), conversation.charter()))
        .isPresent();
  }

  /** On all of the user's devices. It needs the authority. */
  public void setMuted(ConversationId id, boolean muted, Callback<Done> result) {
    List<ConversationId> all = new ConversationHistory(id, parts).parts();
    Mute.Builder change = Mute.newBuilder();
    all.forEach(part -> change.addUnmuted(Protos.bytes(part)));
    // A device may lack the part before a restore, under which the ward was muted.
    new ConversationCore(all.getLast(), parts)
        .summary()
        .ifPresent(
            it ->
                Mutes.namesOf(it.id(), it.charter())
                    .forEach(name -> change.addUnmuted(Protos.bytes(name))));
    if (muted) {
      change.addMuted(Protos.bytes(all.getLast()));
    }
    // The authority changes the list that it has, and the new one outranks any that it has lost.
    handBack(result.after(_ -> ask(AuthorityRequest.newBuilder().setMute(change), result)));
  }

  /** The user's own, while it lasts. */
  public Optional<Absence> ownAbsence() {
    return stored(OFF_DUTY)
        .map(OffDuty::decode)
        .filter(this::holds)
        .map(it -> absence(it, List.of()));
  }

  /** Until then, only urgent messages make a sound. A time of 0 ends that. */
  public void goOffDuty(long untilMillis, Optional<UserId> cover, Callback<Done> result) {
    GoOffDuty.Builder change =
        GoOffDuty.newBuilder().setUntilMs(untilMillis).setCover(cover.map(UserId::name).orElse(""));
    ask(AuthorityRequest.newBuilder().setGoOffDuty(change), result);
  }

  /** Asks the relay which of some colleagues are off duty, and whether those who cover are too. */
  public void absences(Collection<UserId> users, Callback<List<Absence>> result) {
    offDutyAmong(users, result.after(found -> withCovers(found, result)));
  }

  private void offDutyAmong(Collection<UserId> users, Callback<List<OffDuty>> result) {
    DeviceFrame.Builder request = DirectoryLookups.lookup(users, Lookup.Detail.ABSENT);
    request.setLookup(request.getLookup().toBuilder().setOffDuty(true));
    parts.callerRequests.ask(
        Requests.NO_SHARD,
        request,
        RelayFrame.KindCase.DIRECTORY,
        reply -> Optional.of(offDutyIn(reply.getDirectory(), users).filter(this::holds).toList()),
        result);
  }

  private void withCovers(List<OffDuty> found, Callback<List<Absence>> result) {
    List<UserId> covers = found.stream().flatMap(it -> it.cover().stream()).distinct().toList();
    if (covers.isEmpty()) {
      withNames(found, List.of(), result);
    } else {
      offDutyAmong(
          covers,
          result.after(
              away -> withNames(found, away.stream().map(OffDuty::user).toList(), result)));
    }
  }

  private void withNames(
      List<OffDuty> found, List<UserId> coversAway, Callback<List<Absence>> result) {
    if (found.isEmpty()) {
      result.accept(List.of());
      return;
    }
    parts
        .loadedColleagues()
        .lookUp(
            found.stream()
                .flatMap(it -> Stream.concat(Stream.of(it.user()), it.cover().stream()))
                .distinct()
                .toList(),
            result.from(_ -> found.stream().map(it -> absence(it, coversAway)).toList()));
  }

  /**
   * A phone in a pocket can keep its connection while its page is frozen. So a host says when the
   * page is put away, and messages then wake the phone as if it were closed.
   */
  public void setInUse(boolean now) {
    if (signOfLife != null && signOfLife.isTimed()) {
      tellRelay();
    }
    inUse = now;
    tellRelay();
  }

  void wakeThrough(PushSubscription subscription, Callback<Done> result) {
    if (subscription.getEveryMessage()) {
      parts.store.putNote(WOKEN, new byte[] {1});
      tellRelay();
    }
    parts.askAuthority(
        AuthorityRequest.newBuilder().setPushSubscription(subscription),
        parts.steps.deferred(result.from(_ -> Done.DONE)));
    // Servers that have lost the records altogether push none to compare with.
    handBack();
  }

  /** Also for each new connection. */
  void tellRelay() {
    if (parts.relay.isOnline() && stored(WOKEN).isPresent()) {
      parts.relay.send(DeviceFrame.newBuilder().setWatching(inUse));
      signOfLife = signOfLife == null ? parts.steps.task(this::tellRelay) : signOfLife;
      renewal = renewal == null ? parts.steps.task(this::tellRelay) : renewal;
      renewal.cancel();
      if (inUse) {
        renewal.in(RENEWAL_MILLIS);
      }
    }
  }

  /** If the watch ends with no word after a message, the relay has this phone woken. */
  void onMessage() {
    if (signOfLife != null && inUse) {
      signOfLife.in(SIGN_OF_LIFE_MILLIS);
    }
  }

  /** The newer record stands, unless a key that has since been replaced signed it. */
  void onPush(Directory news) {
    Trust trust = parts.setup.trust();
    if (!news.getMutes().isEmpty()) {
      Mutes mutes = Mutes.decode(news.getMutes().toByteArray());
      if (mutes.user().equals(parts.user())
          && !isStored(MUTES, news.getMutes())
          && mutes.isAuthentic(trust)) {
        Optional<Mutes> held = stored(MUTES).map(Mutes::decode).filter(it -> it.isAuthentic(trust));
        compare(MUTES, news.getMutes(), mutes.serial() > held.map(Mutes::serial).orElse(0L));
      }
    }
    for (OffDuty pushed : offDutyIn(news, List.of(parts.user())).toList()) {
      ByteString signed = Protos.bytes(pushed.encode());
      if (!isStored(OFF_DUTY, signed)) {
        Optional<OffDuty> held =
            stored(OFF_DUTY).map(OffDuty::decode).filter(it -> it.isAuthentic(trust));
        compare(OFF_DUTY, signed, pushed.serial() > held.map(OffDuty::serial).orElse(0L));
      }
    }
  }

  private void compare(String note, ByteString pushed, boolean isNewer) {
    if (isNewer) {
      keep(note, pushed);
    } else {
      handBack();
    }
  }

  private void handBack() {
    handBack(Callback.of(_ -> {}, _ -> {}));
  }

  /** Gives the authority this device's records, in case a restore has lost them. */
  private void handBack(Callback<Done> then) {
    UserAttention.Builder own =
        UserAttention.newBuilder()
            .setUser(parts.user().name())
            .setMutes(signed(MUTES))
            .setOffDuty(signed(OFF_DUTY));
    if (own.getMutes().isEmpty() && own.getOffDuty().isEmpty()) {
      then.accept(Done.DONE);
      return;
    }
    parts.askAuthority(
        AuthorityRequest.newBuilder().setAttentionBack(AttentionNews.newBuilder().addChanged(own)),
        then.from(_ -> Done.DONE));
  }

  private boolean isStored(String note, ByteString record) {
    return signed(note).equals(record);
  }

  private ByteString signed(String note) {
    return stored(note).map(Protos::bytes).orElse(ByteString.EMPTY);
  }

  private Stream<OffDuty> offDutyIn(Directory news, Collection<UserId> users) {
    return news.getOffDutyList().stream()
        .map(it -> OffDuty.decode(it.toByteArray()))
        .filter(it -> users.contains(it.user()) && it.isAuthentic(parts.setup.trust()));
  }

  private void ask(AuthorityRequest.Builder change, Callback<Done> result) {
    parts.askAuthority(
        change,
        result.from(
            reply -> {
              keep(MUTES, reply.getAttention().getMutes());
              keep(OFF_DUTY, reply.getAttention().getOffDuty());
              return Done.DONE;
            }));
  }

  private void keep(String note, ByteString signed) {
    parts.store.putNote(note, signed.toByteArray());
    parts.listeners.tell(DeviceListener::onAttentionChanged);
  }

  private Optional<byte[]> stored(String note) {
    return Optional.ofNullable(parts.store.note(note)).filter(it -> it.length > 0);
  }

  private boolean holds(OffDuty record) {
    return record.holdsAt(parts.clock.now().hospitalMillis());
  }

  private Absence absence(OffDuty record, List<UserId> coversAway) {
    Optional<Person> named = record.cover().map(this::person);
    Optional<Person> cover =
        named.filter(it -> !coversAway.contains(it.user()) && it.reach() == Person.Reach.DEVICE);
    return new Absence(
        person(record.user()), record.untilMillis(), cover, named.filter(_ -> cover.isEmpty()));
  }

  private Person person(UserId user) {
    return parts.loadedColleagues().of(List.of(user)).getFirst();
  }
}
