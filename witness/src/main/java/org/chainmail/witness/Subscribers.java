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
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.witness.Dispatch;
import org.chainmail.wire.witness.Notice;

/** The devices that are connected to any witness process, as one partition's owner sees them. */
final class Subscribers {
  /** Each errand says all of this, so handling one looks nothing up about its device. */
  record Subscriber(SubscriberLink link, int session, UserId user) {
    void send(Dispatch.Builder dispatch) {
      link.send(List.of(session), dispatch);
    }

    private long address() {
      return (long) link.number() << Integer.SIZE | Integer.toUnsignedLong(session);
    }
  }

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final HashFunction KEYS = Hashing.sipHash24(RANDOM.nextLong(), RANDOM.nextLong());
  private static final long[] NONE = {};

  /** With fewer, a second notice in one round is too rare to be worth looking for. */
  private static final int MANY_DEVICES = 32;

  private Share served = Share.NONE;
  private final SplittableRandom starts = new SplittableRandom(0);
  private final IntObjectMap<SubscriberLink> links = new IntObjectHashMap<>();

  /**
   * A device's address is its link's number above its session. A ward's head goes to a thousand,
   * and an object for each would be one more place in memory to fetch. Those of a closed link stay
   * until their user next comes or goes, since a lost site would cost a pass over all for each
   * link.
   */
  private final LongObjectMap<long[]> addresses = new LongObjectHashMap<>();

  /**
   * Stands for a user, so that finding their devices compares no names. It is secret, so nobody can
   * choose a name to match another's; two of 60,000 match by chance in one run of ten billion.
   */
  static long keyOf(UserId user) {
    return KEYS.hashBytes(user.name().getBytes(StandardCharsets.US_ASCII)).asLong();
  }

  void open(SubscriberLink link) {
    links.put(link.number(), link);
  }

  void add(Subscriber device) {
    long key = keyOf(device.user);
    addresses.put(key, Longs.concat(othersThan(device, key), new long[] {device.address()}));
  }

  /**
   * Tells the devices of the users with these {@linkplain #keyOf keys}. The notice is encoded once,
   * and crosses each link once.
   *
   * @param toAll if they are all the members, a busy ward's next notice may replace it on the way
   */
  void tell(
      ConversationId conversation, long[] users, Notice notice, boolean urgent, boolean toAll) {
    long[][] found = new long[users.length][];
    int devices = 0;
    for (int i = 0; i < users.length; i++) {
      found[i] = addressesOf(users[i]);
      devices += found[i].length;
    }
    List<SubscriberLink> used = new ArrayList<>();
    for (long[] ofUser : found) {
      for (long address : ofUser) {
        SubscriberLink link = links.get(linkOf(address));
        if (link != null && link.covers(conversation) && link.address((int) address)) {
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

  /** Call it when a link's share has changed. */
  void recount() {
    served = links.values().stream().map(SubscriberLink::share).reduce(Share.NONE, Share::plus);
  }

  /** Where partitions have two owners, those that this one does not only stand by for. */
  Share served() {
    return served;
  }

  /** Each call starts its search at another place. */
  long[] someOnline(long[] users, int most) {
    int start = users.length > most ? starts.nextInt(users.length) : 0;
    return IntStream.range(start, start + users.length)
        .mapToLong(at -> users[at % users.length])
        .filter(user -> Arrays.stream(addressesOf(user)).anyMatch(this::isOpen))
        .limit(most)
        .toArray();
  }

  Collection<SubscriberLink> links() {
    return links.values();
  }

  void remove(Subscriber device) {
    device.link.cancelListing(device);
    long key = keyOf(device.user);
    long[] left = othersThan(device, key);
    if (left.length == 0) {
      addresses.remove(key);
    } else {
      addresses.put(key, left);
    }
  }

  void close(SubscriberLink link) {
    links.remove(link.number());
    recount();
  }

  private boolean isOpen(long address) {
    return links.containsKey(linkOf(address));
  }

  private static int linkOf(long address) {
    return (int) (address >>> Integer.SIZE);
  }

  private long[] addressesOf(long user) {
    return Objects.requireNonNullElse(addresses.get(user), NONE);
  }

  private long[] othersThan(Subscriber device, long user) {
    return Arrays.stream(addressesOf(user))
        .filter(address -> address != device.address() && isOpen(address))
        .toArray();
  }
}
