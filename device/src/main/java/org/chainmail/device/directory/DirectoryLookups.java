package org.chainmail.device.directory;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.chainmail.client.people.Person;
import org.chainmail.device.link.Requests;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Listing;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Card;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.Lookup;
import org.chainmail.wire.relay.RelayFrame;

/** Asks the connected node's directory, and believes only what the authority signed. */
public final class DirectoryLookups {
  private static final int USERS_IN_A_PAGE = 1024;

  /** Even if each has as many devices as anyone may. */
  private static final int SURELY_FITTING_USERS = 128;

  private final Steps steps;
  private final Requests requests;
  private final Trust trust;
  private final Revocations revocations;
  private final NewDevices newDevices;
  private final KnownDecrees decrees;
  private final ServiceAccounts accounts;

  /** Those who were last found to be on the staff, without a device. */
  private final Set<UserId> awaited = new HashSet<>(0);

  /** The listings of those who were last found to be services. */
  private final Map<UserId, Listing> services = new TreeMap<>();

  private Consumer<UserId> onRevoked = _ -> {};
  private Optional<UserId> keeperWithDevice = Optional.empty();
  private long revocationsSeen;

  public DirectoryLookups(
      Steps steps,
      Requests requests,
      Trust trust,
      Revocations revocations,
      NewDevices newDevices,
      KnownDecrees decrees,
      ServiceAccounts accounts) {
    this.accounts = accounts;
    this.decrees = decrees;
    this.steps = steps;
    this.requests = requests;
    this.trust = trust;
    this.revocations = revocations;
    this.newDevices = newDevices;
    revocations.onLearned(this::onRevocations);
  }

  /** Asks for no revocations. */
  public static DeviceFrame.Builder lookup(Collection<UserId> users, Lookup.Detail detail) {
    Lookup.Builder lookup =
        Lookup.newBuilder().setDetail(detail).setRevocationsFrom(Long.MAX_VALUE);
    users.forEach(user -> lookup.addUsers(user.name()));
    return DeviceFrame.newBuilder().setLookup(lookup);
  }

  /** Whether the last {@link #lookUp} of a user found them listed, but not enrolled. */
  public boolean isAwaited(UserId user) {
    return awaited.contains(user);
  }

  /** Whether the last {@link #lookUp} of the records keeper found a device. */
  public boolean keeperHasDevice() {
    return keeperWithDevice.isPresent() && keeperWithDevice.equals(keeper());
  }

  private Optional<UserId> keeper() {
    return decrees.policy().flatMap(RecordsPolicy::keeper);
  }

  /** The service accounts among the users whom {@link #lookUp} has been asked about. */
  public Collection<Listing> services() {
    return Collections.unmodifiableCollection(services.values());
  }

  /** Adds a listener, which hears whose each revocation is. */
  public void onRevoked(Consumer<UserId> listener) {
    onRevoked = onRevoked.andThen(listener);
  }

  public void onConnected(UserId self, Consumer<List<Certificate>> onOwnDevices) {
    lookUp(
        Set.of(self),
        true,
        found ->
            found.ifPresent(
                own -> {
                  newDevices.onListed(own, revocations.since(0));
                  onOwnDevices.accept(own);
                }));
  }

  /** Acts on the revocations that have been learned since the last call. */
  public void onRevocations() {
    List<Revocation> learned = revocations.since(revocationsSeen);
    if (!learned.isEmpty()) {
      revocationsSeen += learned.size();
      newDevices.onRevoked(learned, revocations::isRevoked);
      learned.forEach(decrees::onRevoked);
      learned.forEach(revocation -> onRevoked.accept(revocation.subject()));
    }
  }

  /** Brings the revocations up to date, and gives the users' devices, or nothing on a refusal. */
  public Requests.Request lookUp(Set<UserId> users, Consumer<Optional<List<Certificate>>> onReply) {
    return users.size() <= SURELY_FITTING_USERS
        ? lookUp(users, false, onReply)
        : lookUpInPages(List.copyOf(users), USERS_IN_A_PAGE, new ArrayList<>(), onReply);
  }

  /** An answer must fit in a frame, so a page that is refused is halved. */
  private Requests.Request lookUpInPages(
      List<UserId> users,
      int most,
      List<Certificate> found,
      Consumer<Optional<List<Certificate>>> onReply) {
    int count = Math.min(most, users.size());
    return lookUp(
        ImmutableSet.copyOf(users.subList(0, count)),
        false,
        page -> {
          page.ifPresent(found::addAll);
          if (page.isPresent() && count < users.size()) {
            lookUpInPages(users.subList(count, users.size()), most, found, onReply);
          } else if (page.isEmpty() && count > SURELY_FITTING_USERS) {
            lookUpInPages(users, count / 2, found, onReply);
          } else {
            onReply.accept(page.map(_ -> found));
          }
        });
  }

  /** Revoked ones too, if they still open something. Nothing may be wrapped to what this gives. */
  public void lookUpSpareKeys(UserId user, Consumer<List<Certificate>> onReply) {
    requests.ask(
        Requests.NO_SHARD,
        lookup(List.of(user), Lookup.Detail.SPARE_KEYS),
        reply ->
            onReply.accept(
                reply.getDirectory().getCertificatesList().stream()
                    .flatMap(encoded -> certifiedDevice(encoded).stream())
                    .toList()));
  }

  /** Asks again for the records policy, and for the rotas of some roles. */
  public void lookUpDecrees(Set<UserId> roles, Consumer<Optional<List<Certificate>>> onReply) {
    lookUp(roles, true, onReply);
  }

  private Requests.Request lookUp(
      Set<UserId> users, boolean withDecrees, Consumer<Optional<List<Certificate>>> onReply) {
    long from = revocations.nextWanted();
    Lookup.Builder lookup =
        Lookup.newBuilder()
            .setRevocationsFrom(from)
            .setTakesArchives(revocations.takesArchives())
            .setServices(accounts.digest())
            .setDecrees(withDecrees);
    users.forEach(user -> lookup.addUsers(user.name()));
    return requests.ask(
        Requests.NO_SHARD,
        DeviceFrame.newBuilder().setLookup(lookup),
        reply -> onReply.accept(devices(reply, from, users, withDecrees)));
  }

  private Optional<List<Certificate>> devices(
      RelayFrame reply, long from, Set<UserId> users, boolean withDecrees) {
    Directory directory = reply.getDirectory();
    try {
      revocations.learn(
          from,
          directory.getArchivesList(),
          directory.getRevocationsList(),
          directory.getRevocationHead());
    } catch (MalformedException e) {
      return Optional.empty();
    }
    if (revocations.wantsMoreAfter(from)) {
      lookUp(Set.of(), _ -> {}); // The rest of a long list.
    }
    decrees.missIn(directory, users, withDecrees);
    decrees.learn(directory);
    accounts.learn(directory);
    List<Certificate> devices =
        certified(directory).stream().filter(device -> users.contains(device.subject())).toList();
    if (keeper().filter(users::contains).isPresent()) {
      keeperWithDevice =
          keeper()
              .filter(
                  keeper ->
                      devices.stream()
                          .anyMatch(it -> it.subject().equals(keeper) && !it.isSpareKey()));
    }
    awaited.removeAll(users);
    services.keySet().removeIf(users::contains);
    for (Card card : directory.getCardsList()) {
      listing(card)
          .filter(listing -> !listing.left() && users.contains(listing.user()))
          .ifPresent(listing -> note(listing, devices));
    }
    return Optional.of(devices);
  }

  private void note(Listing listing, List<Certificate> devices) {
    if (listing.isService()) {
      services.put(listing.user(), listing);
    }
    // Anyone else has a card only if they have no device.
    if (!listing.isService()
        || devices.stream().noneMatch(it -> it.subject().equals(listing.user()))) {
      awaited.add(listing.user());
    }
  }

  public List<Certificate> certified(Directory directory) {
    List<Certificate> devices =
        steps
            .inBulk(directory.getCertificatesList())
            .map(this::device)
            .flatMap(Optional::stream)
            .toList();
    devices.forEach(newDevices::onSeen);
    return devices;
  }

  /** The users on the cards. That one has no device, or has a namesake, is the relay's word. */
  List<AddressBook.Known> described(Directory directory) {
    Map<String, Certificate> devices = new HashMap<>();
    certified(directory).forEach(device -> devices.put(device.subject().name(), device));
    List<AddressBook.Known> people = new ArrayList<>();
    for (Card card : directory.getCardsList()) {
      Optional<Certificate> device = Optional.ofNullable(devices.get(card.getUser()));
      Optional<Listing> listing = listing(card);
      Person.Reach reach =
          device.isPresent()
              ? Person.Reach.DEVICE
              : listing.map(Listing::left).orElse(card.getLeft())
                  ? Person.Reach.LEFT
                  : card.getSuspended() ? Person.Reach.SUSPENDED : Person.Reach.NO_DEVICE;
      Person person =
          new Person(
              new UserId(card.getUser()),
              listing
                  .map(Listing::name)
                  .or(() -> device.map(it -> it.claims().displayName()))
                  .orElse(""),
              listing.map(Listing::title).orElse(""),
              listing.map(Listing::department).orElse(""),
              card.getHasNamesake(),
              reach);
      people.add(new AddressBook.Known(person, listing.map(Listing::serial).orElse(0L)));
    }
    return people;
  }

  private Optional<Listing> listing(Card card) {
    return MalformedException.orEmpty(
        () ->
            Optional.of(card.getListing())
                .filter(encoded -> !encoded.isEmpty())
                .map(encoded -> Listing.decode(encoded.toByteArray()))
                .filter(it -> it.user().name().equals(card.getUser()) && it.isAuthentic(trust)));
  }

  /** Empty unless the bytes are the certificate of a device that is not known to be revoked. */
  public Optional<Certificate> device(ByteString encoded) {
    return certifiedDevice(encoded).filter(device -> !revocations.isRevoked(device.id()));
  }

  private Optional<Certificate> certifiedDevice(ByteString encoded) {
    return MalformedException.orEmpty(
        () ->
            Optional.of(Certificate.decode(encoded.toByteArray()))
                .filter(device -> trust.certifies(device, Role.DEVICE)));
  }
}
