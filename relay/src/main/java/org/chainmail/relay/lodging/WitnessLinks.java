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
import java.util.Set;
import java.util.function.Predicate;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.UnlessRevoked;
import org.chainmail.wire.transport.WebSocketClient;

/** Keeps a node linked to every listed witness. For one event loop, but for {@link #reach}. */
final class WitnessLinks implements WitnessLink.Listener {
  private static final int TICKS_BETWEEN_LATER_DIALS = 10;

  /**
   * A node that has lost every link may have been resumed from a snapshot. It waits for as many
   * witnesses as must know, and this long for the rest, in case one of those has lost its disk.
   */
  private static final int REGROUPING_TICKS = 10;

  /** Longer than a witness takes to restart. */
  private static final int GONE_TICKS = 600;

  private final Identity identity;
  private final DirectoryMirror mirror;
  private final EventLoop loop;
  private final WebSocketClient client;
  private final Words words;
  private final Runnable onNews;
  private final Map<String, WitnessLink> links = new HashMap<>();
  private final Set<String> answered = new HashSet<>();
  private final Continuity continuity = new Continuity();
  private final Map<String, Integer> silentTicks = new HashMap<>();
  private int regroupingTicks = REGROUPING_TICKS;
  private int ticksUntilDial;
  private volatile Reach reach;

  WitnessLinks(
      Identity identity, DirectoryMirror mirror, EventLoop loop, Words words, Runnable onNews) {
    this.identity = identity;
    this.mirror = mirror;
    this.loop = loop;
    this.words = words;
    this.onNews = onNews;
    client = new WebSocketClient(loop, identity.anchor(), ServerRole.WITNESS);
    reach = survey();
  }

  Reach reach() {
    return reach;
  }

  Collection<WitnessLink> all() {
    return List.copyOf(links.values());
  }

  void tick(Predicate<WitnessLink> pinged) {
    List<String> listed = listed();
    for (WitnessLink link : all()) {
      if (listed.contains(link.address())) {
        link.onTick(pinged.test(link));
      } else { // No restart will ask it, so its answers must not count.
        link.end(new Disconnect(Disconnect.Reason.UNAVAILABLE, "it is no longer listed"));
      }
    }
    boolean pressing =
        !answered.containsAll(listed) || reach.live().size() < Math.min(2, listed.size());
    if (pressing || --ticksUntilDial <= 0) {
      ticksUntilDial = TICKS_BETWEEN_LATER_DIALS;
      listed.stream().filter(address -> !links.containsKey(address)).forEach(this::dial);
    }
    List<String> silent = reach.listedBut(reach.live());
    silentTicks.keySet().retainAll(silent);
    silent.forEach(address -> silentTicks.merge(address, 1, Integer::sum));
    regroupingTicks = Math.max(0, regroupingTicks - 1);
    review();
  }

  private List<String> listed() {
    return mirror.witnesses().stream().map(HostAndPort::toString).distinct().toList();
  }

  private void review() {
    if (links.values().stream().noneMatch(WitnessLink::isLive)) {
      regroupingTicks = REGROUPING_TICKS;
    } else if (links.values().stream().allMatch(WitnessLink::isLive)) {
      regroupingTicks = 0;
    }
    reach = survey();
    onNews.run();
  }

  private Reach survey() {
    return new Reach(
        mirror.knowsWitnesses(),
        listed(),
        Map.copyOf(
            Maps.transformValues(
                Maps.filterValues(links, WitnessLink::isLive), WitnessLink::shortestNanos)),
        Set.copyOf(answered),
        continuity.unheard(),
        Set.copyOf(Maps.filterValues(silentTicks, ticks -> ticks > GONE_TICKS).keySet()),
        regroupingTicks == 0);
  }

  private void dial(String address) {
    WitnessLink link = new WitnessLink(address, this);
    links.put(address, link);
    var _ =
        client
            .connect(
                HostAndPort.fromString(address),
                identity.signer(),
                Route.DIRECT,
                UnlessRevoked.opening(mirror.directory()::isRevoked, link::open))
            .whenCompleteAsync(
                (connection, _) -> {
                  if (connection == null) {
                    link.end(
                        new Disconnect(Disconnect.Reason.UNAVAILABLE, "it could not be dialled"));
                  }
                },
                loop);
  }

  @Override
  public void onTold(List<ByteString> lodgements) {
    words.onTold(
        lodgements.stream()
            .flatMap(bytes -> Lodgement.verify(bytes.toByteArray(), identity.trust()).stream())
            .toList());
  }

  @Override
  public void onKept() {
    onNews.run();
  }

  @Override
  public void onPong(WitnessLink link) {
    if (!link.hasEnded() && continuity.onAnswer(link.address())) {
      review();
    }
  }

  @Override
  public void onChange(WitnessLink link) {
    if (!link.hasEnded()) {
      answered.add(link.address());
      continuity.onLinked(link.address(), listed());
      all().stream().filter(WitnessLink::isHeard).forEach(WitnessLink::ping);
    } else if (links.remove(link.address(), link) && link.isHeard()) {
      continuity.onUnlinked(link.address());
      ticksUntilDial = 0;
    }
    review();
  }
}
