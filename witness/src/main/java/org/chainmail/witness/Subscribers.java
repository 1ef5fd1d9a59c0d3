package org.chainmail.witness;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.witness.Dispatch;
import org.chainmail.wire.witness.Notice;
import org.jspecify.annotations.Nullable;

/** The devices that are connected to any witness process, as one partition's owner sees them. */
final class Subscribers {
  static final class Subscriber {
    private final SubscriberLink link;
    private final int session;
    private final UserId user;
    private final long bookmark;
    private MemberSignature.@Nullable Author device;

    private Subscriber(SubscriberLink link, int session, UserId user, long bookmark) {
      this.link = link;
      this.session = session;
      this.user = user;
      this.bookmark = bookmark;
    }

    SubscriberLink link() {
      return link;
    }

    int session() {
      return session;
    }

    UserId user() {
      return user;
    }

    private long address() {
      return (long) link.number() << Integer.SIZE | Integer.toUnsignedLong(session);
    }

    /** The one that it connected with. */
    long bookmark() {
      return bookmark;
    }

    /** Known from its first report on. */
    Optional<MemberSignature.Author> device() {
      return Optional.ofNullable(device);
    }

    void setDevice(MemberSignature.Author author) {
      device = author;
    }
  }

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final HashFunction KEYS = Hashing.sipHash24(RANDOM.nextLong(), RANDOM.nextLong());
  private static final long[] NONE = {};

  /** With fewer, a second notice in one round is too rare to be worth looking for. */
  private static final int MANY_DEVICES = 32;

  private final IntObjectMap<SubscriberLink> links = new IntObjectHashMap<>();

  /**
   * A device's address is its link's number above its session. A ward's head goes to a thousand,
   * and an object for each would be one more place in memory to fetch.
   */
  private final LongObjectMap<long[]> addresses = new LongObjectHashMap<>();

  /**
   * Stands for a user, so that finding their devices compares no names. It is secret, so nobody can
   * choose a name to match another's; two of 60,000 match by chance in one run of ten billion.
   */
  static long keyOf(UserId user) {
    return KEYS.hashBytes(user.name().getBytes(StandardCharsets.US_ASCII)).asLong();
  }

  Subscriber add(SubscriberLink link, int session, UserId user, long bookmark) {
    links.put(link.number(), link);
    Subscriber added = new Subscriber(link, session, user, bookmark);
    Subscriber replaced = link.subscribers().put(session, added);
    if (replaced != null) {
      forget(replaced);
    }
    long key = keyOf(user);
    addresses.put(key, Longs.concat(addressesOf(key), new long[] {added.address()}));
    return added;
  }

  /**
   * Tells the devices of the users with these {@linkplain #keyOf keys}. The notice is encoded once,
   * and crosses each link once.
   *
   * @param toAll if they are all the members, a busy ward's next notice may replace it on the way
   */
  void tell(long[] users, Notice notice, boolean urgent, boolean toAll) {
    long[][] found = new long[users.length][];
    int devices = 0;
    for (int i = 0; i < users.length; i++) {
      found[i] = addressesOf(users[i]);
      devices += found[i].length;
    }
    List<SubscriberLink> used = new ArrayList<>();
    for (long[] ofUser : found) {
      for (long address : ofUser) {
        SubscriberLink link = links.get((int) (address >>> Integer.SIZE));
        if (link.address((int) address)) {
          used.add(link);
        }
      }
    }
    Dispatch.Builder dispatch =
        Dispatch.newBuilder().setNotice(notice.toByteString()).setUrgent(urgent);
    if (toAll && devices >= MANY_DEVICES) {
      dispatch.setToAll(true).setConversation(notice.getConversation());
    }
    Dispatch unaddressed = dispatch.build();
    used.forEach(link -> link.sendToAddressed(unaddressed));
  }

  Collection<SubscriberLink> links() {
    return links.values();
  }

  void remove(Subscriber subscriber) {
    subscriber.link.subscribers().remove(subscriber.session);
    forget(subscriber);
  }

  void removeAll(SubscriberLink link) {
    links.remove(link.number());
    link.subscribers().values().forEach(this::forget);
    link.subscribers().clear();
  }

  private long[] addressesOf(long user) {
    return Objects.requireNonNullElse(addresses.get(user), NONE);
  }

  private void forget(Subscriber gone) {
    gone.link.cancelListing(gone);
    long key = keyOf(gone.user);
    long[] left = Arrays.stream(addressesOf(key)).filter(each -> each != gone.address()).toArray();
    if (left.length == 0) {
      addresses.remove(key);
    } else {
      addresses.put(key, left);
    }
  }
}
