package org.chainmail.lab.bench.worker;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.chainmail.client.Letter;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.store.View;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.frames.Protos;
import org.chainmail.lab.bench.control.Hostility;
import org.chainmail.lab.bench.preload.RelayCaller;
import org.chainmail.lab.bench.preload.SharedChain;
import org.chainmail.lab.bench.preload.Stamp;
import org.chainmail.lab.link.EmulatedLink;
import org.chainmail.lab.link.Ticker;
import org.chainmail.lab.workload.Draws;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.WebSocketClient;
import org.jspecify.annotations.Nullable;

/**
 * A member's extra device that tries to hold a conversation up. It keeps losing races on purpose,
 * and then either never signs what it is offered, or claims a slow link and signs that late.
 */
final class HostileMember {
  private static final int TRY_MILLIS = 50;
  private static final int MESSAGE_BYTES = 20;

  private final WorkerContext stage;
  private final Signer signer;
  private final SharedChain chain;
  private final int signsAfterMs;
  private final SplittableRandom random;
  private final Ticker ticker;
  private @Nullable RelayCaller relay;
  private @Nullable Entry entry;
  private long quietUntilMicros;

  private HostileMember(WorkerContext stage, Signer signer, SharedChain chain, Ticker ticker) {
    this.stage = stage;
    this.signer = signer;
    this.chain = chain;
    this.ticker = ticker;
    this.signsAfterMs = stage.run.assignment().getHostility().getSignsAfterMs();
    this.random =
        Draws.MISBEHAVIOUR.of(stage.run.workload().seed(), signer.certificate().hashCode());
  }

  /** Enrols and connects those of this worker. They begin at time 0. */
  static List<HostileMember> enlist(
      WorkerContext stage, LocalCluster cluster, WebSocketClient client, Ticker ticker)
      throws IOException {
    Hostility hostility = stage.run.assignment().getHostility();
    List<HostileMember> enlisted = new ArrayList<>();
    for (int i = 1; i <= hostility.getMembers(); i++) {
      int[] members = stage.run.population().members(hostility.getConversation());
      int user = members[members.length - i];
      if (stage.run.isHere(user)) {
        int device = -i; // Outside the numbers of the schedule.
        Certificate certificate;
        try (AuthorityClient authority = cluster.connectToAuthority()) {
          certificate = authority.certify(List.of(stage.cast.claims(user, device))).getFirst();
        }
        SharedChain chain = stage.library.chain(hostility.getConversation()).orElseThrow();
        HostileMember member =
            new HostileMember(
                stage, new Signer(certificate, stage.cast.key(device)), chain, ticker);
        member.connect(client, cluster.nodes().get(i % cluster.nodes().size()).address());
        enlisted.add(member);
      }
    }
    return enlisted;
  }

  private void connect(WebSocketClient client, HostAndPort node) {
    Route link = new EmulatedLink(stage.run.workload().links().getFirst(), random.split(), ticker);
    relay = RelayCaller.connect(client.on(ticker.loop()), node, signer, link, this::onPush).join();
  }

  void start() {
    var _ = ticker.loop().scheduleAtFixedRate(this::queue, 0, TRY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void queue() {
    long now = stage.clock.nowMicros();
    // It reads the chain over the shoulders of the honest devices in this process.
    View view = chain.newest();
    if (now < quietUntilMicros
        || now >= stage.run.workload().endMicros()
        || view.access().openEpochs().isEmpty()) {
      return;
    }
    long seq = view.chain().lastSeq(signer.certificate().id()) + 1;
    if (entry == null
        || entry.header().seq() != seq
        || view.head().index() - entry.header().base().index() > Limits.BASE_REACH / 4
        || !view.access().openEpochs().containsKey(entry.header().epoch())) {
      entry = seal(view, seq);
    }
    if (entry != null) {
      quietUntilMicros = now + 2000L * signsAfterMs;
      append(entry, new Head(view.head().index(), Hash.ZERO)); // No such head, so it must lose.
    }
  }

  private @Nullable Entry seal(View view, long seq) {
    Hash epoch = view.access().openEpochs().firstKey();
    EpochKey key = view.keyring().keys().get(epoch);
    if (key == null) {
      return null;
    }
    Stamp stamp = new Stamp(Stamp.Source.HOSTILE_MEMBER, MESSAGE_BYTES, random.nextLong());
    Letter letter =
        new Letter(stamp.id(), System.currentTimeMillis(), view.head().index(), stamp.payload());
    byte[] body = MessageBody.seal(key, chain.id(), signer.certificate().id(), letter, random);
    return Entry.unsigned(view.chain(), signer.certificate(), seq, Kind.MESSAGE, epoch, body);
  }

  private void onPush(RelayFrame frame) {
    Entry offered = entry;
    if (frame.hasOffer()) {
      stage.hostileOffers.increment();
      if (signsAfterMs > 0 && offered != null) {
        Head previous =
            Protos.headBefore(frame.getOffer().getIndex(), frame.getOffer().getPrevious());
        quietUntilMicros = stage.clock.nowMicros() + 1000L * (signsAfterMs + TRY_MILLIS);
        var _ =
            ticker
                .loop()
                .schedule(() -> append(offered, previous), signsAfterMs, TimeUnit.MILLISECONDS);
      }
    }
  }

  private void append(Entry unsigned, Head previous) {
    int ownRoundTripMs = (int) stage.run.workload().links().getFirst().rttMs();
    Append.Builder append =
        Append.newBuilder()
            .setConversation(Protos.bytes(chain.id()))
            .setIndex(previous.index() + 1)
            .setPrevious(Protos.bytes(previous.hash()))
            .addEntries(Protos.bytes(unsigned.signedAfter(previous, signer.key()).encode()))
            .setRoundTripMs(ownRoundTripMs + signsAfterMs);
    Objects.requireNonNull(relay).tell(DeviceFrame.newBuilder().setAppend(append));
  }
}
