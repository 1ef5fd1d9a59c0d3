package org.chainmail.witness;

import com.google.common.collect.ObjectArrays;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.chainmail.protocol.UserId;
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
  private static final Subscriber[] NONE = {};

  private final Map<SubscriberLink, Map<Integer, Subscriber>> byLink = new LinkedHashMap<>();
  private final LongObjectMap<Subscriber[]> byUser = new LongObjectHashMap<>();

  /**
   * Stands for a user, so that finding their devices compares no names. It is secret, so nobody can
   * choose a name to match another's; two of 60,000 match by chance in one run of ten billion.
   */
  static long keyOf(UserId user) {
    return KEYS.hashBytes(user.name().getBytes(StandardCharsets.US_ASCII)).asLong();
  }

  Subscriber add(SubscriberLink link, int session, UserId user, long bookmark) {
    Subscriber added = new Subscriber(link, session, user, bookmark);
    Subscriber replaced = byLink.computeIfAbsent(link, _ -> new HashMap<>()).put(session, added);
    if (replaced != null) {
      forget(replaced);
    }
    long key = keyOf(user);
    byUser.put(key, ObjectArrays.concat(devices(key), added));
    return added;
  }

  @Nullable Subscriber get(SubscriberLink link, int session) {
    return byLink.getOrDefault(link, Map.of()).get(session);
  }

  /** The devices of the users with these {@linkplain #keyOf keys}. */
  List<Subscriber> of(long... users) {
    List<Subscriber> found = new ArrayList<>(3 * users.length);
    for (long user : users) {
      Collections.addAll(found, devices(user));
    }
    return found;
  }

  Set<SubscriberLink> links() {
    return byLink.keySet();
  }

  void remove(Subscriber subscriber) {
    Objects.requireNonNull(byLink.get(subscriber.link)).remove(subscriber.session);
    forget(subscriber);
  }

  void removeAll(SubscriberLink link) {
    Map<Integer, Subscriber> gone = byLink.remove(link);
    if (gone != null) {
      gone.values().forEach(this::forget);
    }
  }

  private Subscriber[] devices(long user) {
    return Objects.requireNonNullElse(byUser.get(user), NONE);
  }

  private void forget(Subscriber gone) {
    gone.link.cancelListing(gone);
    long key = keyOf(gone.user);
    Subscriber[] left =
        Arrays.stream(devices(key)).filter(each -> !each.equals(gone)).toArray(Subscriber[]::new);
    if (left.length == 0) {
      byUser.remove(key);
    } else {
      byUser.put(key, left);
    }
  }
}
