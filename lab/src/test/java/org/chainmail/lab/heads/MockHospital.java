package org.chainmail.lab.heads;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.chainmail.client.DeviceHost;
import org.chainmail.lab.workload.Event;
import org.chainmail.lab.workload.Population;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.identity.Issuer;

/** A workload's devices with nothing but their head exchange, all on one event loop. */
final class MockHospital {
  private record Sent(MockChain chain, Statement statement, int[] members) {}

  private final Population population;
  private final List<HostAndPort> witnesses;

  private final Signer node;
  private final List<Signer> signers = new ArrayList<>();
  private final List<MockDevice> devices = new ArrayList<>();
  private final List<MockChains> users = new ArrayList<>();
  private final Map<Integer, MockChain> byNumber = new HashMap<>();
  private final Map<ConversationId, MockChain> byId = new HashMap<>();
  private final Map<Integer, List<Sent>> unsigned = new HashMap<>();
  private long messages;

  MockHospital(
      Population population,
      Issuer issuer,
      List<HostAndPort> witnesses,
      EventLoop loop,
      Consumer<String> onFault) {
    this.population = population;
    this.witnesses = witnesses;

    node = issuer.newIdentity(Role.RELAY, "n9").signer();
    DeviceHost host =
        new DeviceHost(loop, issuer.anchor(), issuer.anchor().newTrust(Ed25519.fastest()));
    IntStream.range(0, population.users()).forEach(_ -> users.add(new MockChains(byId, onFault)));
    for (int device = 0; device < population.devices(); device++) {
      int user = population.owner(device);
      signers.add(newDevice(issuer, user));
      devices.add(new MockDevice(host, loop, signers.getLast(), witnesses, users.get(user)));
    }
  }

  static Signer newDevice(Issuer issuer, int user) {
    SigningKey key = SigningKey.generate(Ed25519.fastest());
    Certificate.Claims claims =
        new Certificate.Claims(
            Role.DEVICE, name(user), "Bench user " + user, key.publicKey(), new byte[32]);
    return new Signer(issuer.certify(claims), key);
  }

  long messages() {
    return messages;
  }

  void connect(int device) {
    devices.get(device).run(heads -> heads.rounds().connect());
  }

  void play(Event event) {
    switch (event) {
      case Event.Send send -> send(send.conversation(), send.members());
      case Event.Drop drop -> devices.get(drop.device()).run(heads -> heads.rounds().disconnect());
      case Event.Return back when back.device() < devices.size() -> connect(back.device());
      case Event.Return _, Event.Join _, Event.Replace _ -> {}
    }
  }

  void send(int conversation, int[] scheduled) {
    int[] members =
        conversation < population.conversations() ? population.members(conversation) : scheduled;
    MockChain chain = byNumber.computeIfAbsent(conversation, _ -> found(conversation, members));
    Statement statement = chain.append(new Hash(++messages, 0, 0, 0));
    unsigned
        .computeIfAbsent(chain.id.shard(), _ -> new ArrayList<>())
        .add(new Sent(chain, statement, members));
  }

  /** Signs one batch of receipts for each shard, as its leader would, and delivers them. */
  void deliver() {
    for (List<Sent> batch : unsigned.values()) {
      List<Receipt> receipts = Receipt.signAll(batch.stream().map(Sent::statement).toList(), node);
      for (int i = 0; i < batch.size(); i++) {
        deliver(batch.get(i), receipts.get(i));
      }
    }
    unsigned.clear();
  }

  private void deliver(Sent sent, Receipt receipt) {
    long previous = sent.chain.headIndex();
    sent.chain.deliver(receipt);
    for (int user : sent.members) {
      if (previous < 0) {
        users.get(user).own.add(sent.chain.id);
      }
      int first = population.firstDevice(user);
      for (int device = first; device < first + population.deviceCount(user); device++) {
        devices.get(device).run(heads -> heads.rounds().advanced(sent.chain.id, previous));
      }
    }
  }

  private MockChain found(int conversation, int[] members) {
    MockChain chain =
        new MockChain(
            conversation % witnesses.size(),
            conversation,
            Arrays.stream(members).mapToObj(MockHospital::name).toList(),
            signers.get(population.firstDevice(members[0])));
    byId.put(chain.id, chain);
    return chain;
  }

  private static UserId name(int user) {
    return new UserId("staff." + user);
  }
}
