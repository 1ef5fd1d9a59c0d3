package org.chainmail.relay.lodging;

import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Level;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.UnlessRevoked;
import org.chainmail.wire.transport.WebSocketClient;
import org.chainmail.wire.witness.KeptRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node linked to every listed witness. For one event loop, but for {@link #reach}. */
final class WitnessLinks implements WitnessLink.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessLinks.class);
  private static final int TICKS_BETWEEN_LATER_DIALS = 10;

  /** Longer than a witness takes to restart. */
  private static final int GONE_TICKS = 600;

  private final Identity identity;
  private final DirectoryMirror mirror;
  private final EventLoop loop;
  private final WebSocketClient client;
  private final Words words;
  private final ToldWords told;
  private final Runnable onNews;
  private final Map<String, WitnessLink> links = new HashMap<>();

  /** Each witness's last link that has ended, and that led to a process which was beyond doubt. */
  private final Map<String, WitnessLink> former = new HashMap<>();

  private final Set<String> answered = new HashSet<>();
  private final Continuity continuity = new Continuity();
  private final Map<String, Integer> silentTicks = new HashMap<>();
  private final CountedWitnesses counted;
  private final WitnessNames names;
  private final Set<String> misleading = new HashSet<>();
  private int ticksUntilDial;
  private volatile Reach reach;
  private volatile List<String> silentNames = List.of();

  WitnessLinks(
      Identity identity,
      DirectoryMirror mirror,
      EventLoop loop,
      Words words,
      ToldWords told,
      Runnable onNews) {
    this.identity = identity;
    this.mirror = mirror;
    this.loop = loop;
    this.words = words;
    this.told = told;
    this.onNews = onNews;
    counted = new CountedWitnesses(mirror);
    names = new WitnessNames(() -> mirror.listedWitnesses().orElse(List.of()));
    client = new WebSocketClient(loop, identity.anchor(), ServerRole.WITNESS);
    reach = survey();
  }

  Reach reach() {
    return reach;
  }

  /** For any thread. */
  Reach reach(Panel panel) {
    counted.meet(panel);
    List<String> strangers = counted.strangers();
    return reach.alsoCounting(strangers);
  }

  /** For any thread. */
  List<String> silent() {
    return silentNames;
  }

  Collection<WitnessLink> all() {
    return List.copyOf(links.values());
  }

  void tick(Predicate<WitnessLink> pinged) {
    List<String> listed = counted.all();
    names.retain(listed);
    for (WitnessLink link : all()) {
      if (link.isHeard() ? names.counts(link.address()) : listed.contains(link.address())) {
        link.onTick(pinged.test(link));
      } else { // No restart will ask it, so its answers must not count.
        link.end(new Disconnect(Disconnect.Reason.UNAVAILABLE, "it is no longer listed"));
      }
    }
    former.keySet().retainAll(listed);
    boolean pressing =
        !answered.containsAll(listed) || reach.live().size() < Math.min(2, listed.size());
    if (pressing || --ticksUntilDial <= 0) {
      ticksUntilDial = TICKS_BETWEEN_LATER_DIALS;
      listed.stream().filter(address -> !links.containsKey(address)).forEach(this::dial);
    }
    List<String> silent = reach.listedBut(reach.live());
    silentNames = silent.stream().map(names::nameOf).toList();
    silentTicks.keySet().retainAll(silent);
    silent.forEach(address -> silentTicks.merge(address, 1, Integer::sum));

    review();
  }

  void onVouched() {
    continuity.onVouched();
    review();
  }

  private void review() {

    reach = survey();
    onNews.run();
  }

  private Reach survey() {
    return new Reach(
        mirror.knowsWitnesses(),
        mirror.hasHeardTheAuthority(),
        counted.all(),
        Set.copyOf(Maps.filterValues(links, WitnessLink::isLive).keySet()),
        Set.copyOf(answered),
        continuity.doubts(),
        Set.copyOf(Maps.filterValues(silentTicks, ticks -> ticks > GONE_TICKS).keySet()),
        onlyPanel());
  }

  private Panel onlyPanel() {
    List<ListedWitness> listed = mirror.listedWitnesses().orElse(List.of());
    List<String> chosen = PanelChoice.of(0, List.of(), listed, Set.of());
    return mirror.directory().level().isAtLeast(Level.FOUR)
            && listed.size() == PanelChoice.SIZE
            && chosen.size() == PanelChoice.SIZE
        ? Panel.newBuilder().addAllMembers(chosen).build()
        : Panel.getDefaultInstance();
  }

  private void dial(String address) {
    WitnessLink link = new WitnessLink(address, this);
    links.put(address, link);
    var _ =
        client
            .connect(
                HostAndPort.fromString(address),
                identity.signer(),
                Route.BETWEEN_SERVERS,
                UnlessRevoked.opening(mirror.directory()::isRevoked, opened -> open(link, opened)))
            .whenCompleteAsync(
                (connection, _) -> {
                  if (connection == null) {
                    link.end(
                        new Disconnect(Disconnect.Reason.UNAVAILABLE, "it could not be dialled"));
                  }
                },
                loop);
  }

  private FrameHandler open(WitnessLink link, Connection opened) {
    FrameHandler handler = link.open(opened);
    String address = link.address();
    Optional<String> refusal =
        link.hasEnded() ? Optional.empty() : names.admit(address, opened.server().node());
    if (refusal.isPresent()) {
      if (misleading.add(address)) {
        LOG.error("Not counting the witness at {}: {}", address, refusal.get());
      }
      link.end(new Disconnect(Disconnect.Reason.UNAVAILABLE, refusal.get()));
    } else {
      misleading.remove(address);
    }
    return handler;
  }

  @Override
  public void onTold(List<ByteString> lodgements) {
    words.onTold(
        lodgements.stream()
            .flatMap(bytes -> Lodgement.verify(bytes.toByteArray(), identity.trust()).stream())
            .toList());
  }

  @Override
  public void onTold(WitnessLink link, KeptRecord record) {
    told.note(link.address(), record);
  }

  @Override
  public void onInterrupted(WitnessLink link) {
    if (link.equals(links.get(link.address()))) {
      continuity.onInterrupted(link.address(), counted.all());
      all().stream().filter(WitnessLink::isHeard).forEach(WitnessLink::ping);
      review();
    }
  }

  @Override
  public void onExcused(WitnessLink link) {
    if (link.equals(links.get(link.address()))) {
      continuity.onExcused(link.address());
      review();
    }
  }

  @Override
  public void onKept() {
    onNews.run();
  }

  @Override
  public void onPong(WitnessLink link) {
    if (link.equals(links.get(link.address())) && continuity.onAnswer(link.address())) {
      review();
    }
  }

  @Override
  public void onChange(WitnessLink link) {
    if (link.hasEnded()) {
      forget(link);
    } else {
      answered.add(link.address());
      continuity.onLinked(link.address(), counted.all());
      WitnessLink earlier = former.get(link.address());
      if (earlier != null && link.continues(earlier)) {
        continuity.onSameProcess(link.address());
      }
      all().stream().filter(WitnessLink::isHeard).forEach(WitnessLink::ping);
    }
    review();
  }

  private void forget(WitnessLink link) {
    if (links.remove(link.address(), link) && link.isHeard()) {
      if (link.hasAnsweredAPing() && continuity.isUnbroken(link.address())) {
        former.put(link.address(), link);
      }
      continuity.onUnlinked(link.address());
      ticksUntilDial = 0;
    }
  }
}
