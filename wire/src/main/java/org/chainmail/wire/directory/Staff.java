package org.chainmail.wire.directory;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.frames.Folding;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Listing;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Card;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.Search;

/**
 * Everyone whom the directory has ever named, leavers included, so that no login is given out
 * twice. One thread changes it, and any may read.
 */
public final class Staff {
  static final int SEARCH_CHARS = 256;

  /**
   * One person. Signed records stay encoded, which takes a third of the memory.
   *
   * @param devices unrevoked, oldest first
   * @param listing empty for someone who is known only from certificates
   */
  public record Member(
      UserId user,
      String name,
      String title,
      String department,
      boolean left,
      boolean isService,
      ImmutableList<ByteString> devices,
      ByteString listing) {

    /** Whether a message to them can be read, now or once they enrol. */
    boolean isAddressable() {
      return !devices.isEmpty() || (!left && !listing.isEmpty());
    }

    /** Of the listing, or 0. */
    public long serial() {
      return listing.isEmpty() ? 0 : Listing.decode(listing.toByteArray()).serial();
    }

    Member withDevices(ImmutableList<ByteString> others) {
      return new Member(user, name, title, department, left, isService, others, listing);
    }
  }

  private record ServiceList(long digest, Directory.Services whole) {
    static ServiceList of(List<Listing> listings) {
      Directory.Services.Builder whole = Directory.Services.newBuilder();
      listings.forEach(it -> whole.addListings(ByteString.copyFrom(it.encode())));
      return new ServiceList(Listing.digestOf(listings), whole.build());
    }
  }

  /** The search text is folded, with a space before each word. */
  private record Indexed(Member member, String nameKey, String searchText) {}

  private final ConcurrentNavigableMap<String, Indexed> byLogin = new ConcurrentSkipListMap<>();
  private final Multiset<String> nameKeys = ConcurrentHashMultiset.create();
  private final Map<String, Listing> services = new TreeMap<>();
  private final AtomicInteger people = new AtomicInteger();
  private volatile ServiceList serviceList = ServiceList.of(List.of());

  /** Neither leavers nor services. */
  public int people() {
    return people.get();
  }

  public Optional<Member> find(String login) {
    return Optional.ofNullable(byLogin.get(login)).map(Indexed::member);
  }

  /** In the order of their logins. */
  public Iterable<Member> after(String login) {
    return Iterables.transform(byLogin.tailMap(login, false).values(), Indexed::member);
  }

  long servicesDigest() {
    return serviceList.digest;
  }

  /** Empty if the digest is that of the present list. */
  Optional<Directory.Services> servicesUnless(long digest) {
    return Optional.of(serviceList).filter(it -> it.digest != digest).map(ServiceList::whole);
  }

  Card card(Member member) {
    return Card.newBuilder()
        .setUser(member.user.name())
        .setListing(member.listing)
        .setLeft(member.left)
        .setHasNamesake(nameKeys.count(Names.key(member.name)) > 1)
        .build();
  }

  /** A whole login comes first, then those in whom every word starts a word, then the rest. */
  List<Member> search(Search request, int limit) {
    MalformedException.requireAtMost(request.getText().length(), SEARCH_CHARS, "a search's length");
    // People write @name for a colleague.
    List<String> words =
        Folding.query(request.getText()).words().stream()
            .map(CharMatcher.is('@')::trimLeadingFrom)
            .toList();
    List<String> starts = words.stream().map(word -> " " + word).toList();
    Set<String> except = Set.copyOf(request.getExceptList());
    Predicate<Member> wanted = it -> it.isAddressable() && !except.contains(it.user.name());

    Optional<Member> exact = find(String.join(" ", words)).filter(wanted);
    List<Member> best = new ArrayList<>(exact.stream().toList());
    List<Member> rest = new ArrayList<>();
    for (Indexed each : byLogin.values()) {
      if (best.size() >= limit) {
        break;
      }
      if (holdsAll(each.searchText, words)
          && wanted.test(each.member)
          && exact.filter(it -> it.user.equals(each.member.user)).isEmpty()) {
        (holdsAll(each.searchText, starts) ? best : rest).add(each.member);
      }
    }
    return Stream.concat(best.stream(), rest.stream()).limit(limit).toList();
  }

  private static boolean holdsAll(String text, List<String> parts) {
    return parts.stream().allMatch(text::contains);
  }

  void add(Certificate device, ByteString encoded) {
    UserId user = device.subject();
    Member known = find(user.name()).orElse(stranger(user));
    String name = known.listing.isEmpty() ? device.claims().displayName() : known.name;
    ImmutableList<ByteString> devices =
        ImmutableList.<ByteString>builder().addAll(known.devices).add(encoded).build();
    // Before there were listings, a new device was all that showed a return.
    boolean left = known.left && !known.listing.isEmpty();
    put(
        new Member(
            user,
            name,
            known.title,
            known.department,
            left,
            known.isService,
            devices,
            known.listing));
  }

  void list(ByteString encoded) {
    Listing listing = Listing.decode(encoded.toByteArray());
    Member known = find(listing.user().name()).orElse(stranger(listing.user()));
    put(
        new Member(
            known.user,
            listing.name(),
            listing.title(),
            listing.department(),
            listing.left(),
            listing.left() ? known.isService : listing.isService(),
            known.devices,
            encoded));
    Listing before = services.remove(known.user.name());
    if (listing.isService()) {
      services.put(known.user.name(), listing);
    }
    if (before != null || listing.isService()) {
      serviceList =
          ServiceList.of(services.values().stream().limit(Limits.LISTED_SERVICES).toList());
    }
  }

  /** For a directory from before listings. */
  void markLeft(UserId user) {
    Member known = find(user.name()).orElse(stranger(user));
    put(
        new Member(
            user,
            known.name,
            known.title,
            known.department,
            true,
            false,
            known.devices,
            known.listing));
  }

  /** Whether it was one of the user's devices. */
  boolean remove(Revocation revocation) {
    Member known = find(revocation.subject().name()).orElse(stranger(revocation.subject()));
    ImmutableList<ByteString> kept =
        known.devices.stream()
            .filter(
                it -> !Certificate.decode(it.toByteArray()).id().equals(revocation.certificate()))
            .collect(ImmutableList.toImmutableList());
    if (kept.size() == known.devices.size()) {
      return false;
    }
    put(known.withDevices(kept));
    return true;
  }

  private static Member stranger(UserId user) {
    return new Member(
        user, user.name(), "", "", false, false, ImmutableList.of(), ByteString.EMPTY);
  }

  private void put(Member member) {
    String login = member.user.name();
    String text =
        Folding.fold(String.join(" ", "", login, member.name, member.title, member.department));
    Indexed indexed = new Indexed(member, Names.key(member.name), text);
    nameKeys.add(indexed.nameKey);
    Indexed before = byLogin.put(login, indexed);
    if (before != null) {
      nameKeys.remove(before.nameKey);
    }
    people.addAndGet(headcount(member) - (before == null ? 0 : headcount(before.member)));
  }

  private static int headcount(Member member) {
    return member.left || member.isService ? 0 : 1;
  }
}
