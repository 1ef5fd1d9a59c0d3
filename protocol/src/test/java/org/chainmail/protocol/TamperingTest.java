package org.chainmail.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.protocol.Cast.ALICE;
import static org.chainmail.protocol.Cast.BOB;
import static org.chainmail.protocol.Cast.BOB_LAPTOP;
import static org.chainmail.protocol.Cast.CAROL;
import static org.chainmail.protocol.Cast.DAVE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;

/** Whatever a relay does to an honest history, a reader stops at the first entry that differs. */
@PropertyDefaults(tries = 200)
class TamperingTest {
  private static final int LENGTH = 12;

  enum Field {
    SENDER((draft, _) -> draft.sender = anotherThan(draft.sender)),
    SEQ((draft, random) -> draft.seq ^= 1L << random.nextInt(62)),
    KIND((draft, random) -> draft.kind = anotherThan(draft.kind, random)),
    EPOCH((draft, random) -> draft.epoch = flip(draft.epoch, random)),
    BASE_INDEX((draft, _) -> draft.base = new Head(draft.base.index() ^ 1, draft.base.hash())),
    BASE_HASH(
        (draft, random) ->
            draft.base = new Head(draft.base.index(), flip(draft.base.hash(), random))),
    CHECKPOINT((draft, random) -> draft.checkpoint = flip(draft.checkpoint, random)),
    BODY((draft, random) -> draft.body = flip(draft.body, random)),
    BODY_LENGTH((draft, _) -> draft.body = Arrays.copyOf(draft.body, draft.body.length + 1));

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas hold no state.
    final BiConsumer<Draft, Random> alter;

    Field(BiConsumer<Draft, Random> alter) {
      this.alter = alter;
    }
  }

  @Property(seed = "1")
  void anUntouchedHistoryIsAcceptedFromItsBytes(@ForAll Random random) {
    TestChain honest = history(random, TestChain.ward());
    TestChain reader = new TestChain(honest.id());
    honest.entries.forEach(entry -> reader.append(Entry.decode(honest.id(), entry.encode())));
    assertThat(reader.state()).isEqualTo(honest.state());
  }

  @Property(tries = 600, seed = "1")
  void alteringAFieldBreaksTheLink(@ForAll Field field, @ForAll Random random) {
    TestChain honest = history(random, TestChain.ward());
    int at = random.nextInt(LENGTH);
    Entry entry = honest.entries.get(at);
    Draft draft = draftOf(entry, honest.prefix(at));
    assertThat(draft.withSignature(signatureOf(entry)).encode()).isEqualTo(entry.encode());

    field.alter.accept(draft, random);
    draft.roster = draft.kind.changesRoster() ? draft.roster : Hash.ZERO; // Or it would not parse.
    assertBreaksAt(at, honest, served -> served.set(at, draft.withSignature(signatureOf(entry))));
  }

  @Property(tries = 12, seed = "1")
  void noByteOfAnEntryCanChange(@ForAll Random random) {
    TestChain honest = history(random, TestChain.ward());
    int at = random.nextInt(LENGTH);
    byte[] encoded = honest.entries.get(at).encode();
    TestChain reader = honest.prefix(at);
    for (int i = 0; i < encoded.length; i++) {
      byte[] altered = encoded.clone();
      altered[i] ^= (byte) (1 << random.nextInt(8));
      Fuzz.parse(altered, bytes -> Entry.decode(honest.id(), bytes))
          .ifPresent(entry -> assertThat(reader.offer(entry)).isPresent());
    }
  }

  @Property(seed = "1")
  void takingABodyAwayBreaksTheLink(@ForAll Random random) {
    TestChain honest = history(random, TestChain.ward());
    int at = random.nextInt(LENGTH);
    assertBreaksAt(at, honest, served -> served.set(at, served.get(at).withBodyErased()));
  }

  @Property(seed = "1")
  void droppingEntriesBreaksTheLink(@ForAll Random random) {
    int from = random.nextInt(LENGTH - 1);
    int to = random.nextInt(from + 1, LENGTH);
    assertBreaksAt(from, history(random, TestChain.ward()), s -> s.subList(from, to).clear());
  }

  @Property(seed = "1")
  void swappingEntriesBreaksTheLink(@ForAll Random random) {
    int first = random.nextInt(LENGTH - 1);
    int second = random.nextInt(first + 1, LENGTH);
    assertBreaksAt(
        first, history(random, TestChain.ward()), s -> Collections.swap(s, first, second));
  }

  @Property(seed = "1")
  void repeatingAnEntryBreaksTheLink(@ForAll Random random) {
    int original = random.nextInt(LENGTH);
    int copy = random.nextInt(original + 1, LENGTH + 1);
    assertBreaksAt(copy, history(random, TestChain.ward()), s -> s.add(copy, s.get(original)));
  }

  @Property(seed = "1")
  void splicingInAnotherBranchBreaksTheLink(@ForAll Random random) {
    TestChain honest = history(random, TestChain.ward());
    int fork = random.nextInt(1, LENGTH - 1);
    Control onlyOnTheBranch = Cast.add(Cast.device("erin", "phone"));
    TestChain branch = history(random, honest.prefix(fork).post(ALICE, onlyOnTheBranch));
    int at = random.nextInt(fork + 1, LENGTH);
    assertBreaksAt(at, honest, served -> served.set(at, branch.entries.get(at)));
  }

  @Property(seed = "1")
  void splicingInAnotherConversationBreaksTheLink(@ForAll long seed) {
    TestChain honest = history(new Random(seed), TestChain.ward(1));
    TestChain twin = history(new Random(seed), TestChain.ward(2));
    int at = Math.floorMod(seed, LENGTH);
    Entry moved = Entry.decode(honest.id(), twin.entries.get(at).encode());
    assertBreaksAt(at, honest, served -> served.set(at, moved));
  }

  /** The relay holds every signature that a sender made while it lost races. */
  @Property(seed = "1")
  void aSignatureFromALostRaceCannotLandTheSendAgain(@ForAll Random random) {
    TestChain chain = TestChain.ward();
    Draft send = chain.message(BOB, "give dose");
    List<Entry> attempts = new ArrayList<>();
    for (int lost = random.nextInt(5); lost >= 0; lost--) {
      attempts.add(send.sign());
      chain.post(CAROL, "wins");
    }
    chain.append(send.sign());
    attempts.add(send.sign());
    assertThat(attempts).allMatch(attempt -> chain.offer(attempt).isPresent());
  }

  private static void assertBreaksAt(int index, TestChain honest, Consumer<List<Entry>> tamper) {
    List<Entry> served = new ArrayList<>(honest.entries);
    tamper.accept(served);
    TestChain reader = new TestChain(honest.id());
    for (Entry entry : served) {
      Optional<Verdict.BrokenLink> broken = reader.offer(entry);
      if (broken.isPresent()) {
        assertThat(broken.get().index()).isEqualTo(index);
        assertThat(reader.state()).isEqualTo(honest.stateAt(index - 1));
        return;
      }
    }
    throw new AssertionError("the reader accepted a history tampered with at " + index);
  }

  /** Extends a chain with valid entries of every kind, some of them relinked. */
  static TestChain history(Random random, TestChain chain) {
    List<Signer> devices = List.of(ALICE, BOB, BOB_LAPTOP, CAROL, DAVE);
    while (chain.entries.size() < LENGTH) {
      Signer sender = devices.get(random.nextInt(devices.size()));
      Signer other = devices.get(random.nextInt(1, devices.size()));
      long closings = chain.state().access().closings();
      Draft draft =
          switch (random.nextInt(12)) {
            case 0 -> chain.control(ALICE, Cast.add(other));
            case 1 -> chain.control(ALICE, Cast.remove(other));
            case 2 -> chain.control(sender, Cast.revoke(other));
            case 3, 4 -> chain.control(sender, Cast.epoch("key " + random.nextLong(), closings));
            case 5 -> chain.control(sender, new Control.Voided());
            case 6 -> chain.control(ALICE, new Control.Erase(1));
            default -> chain.message(sender, "text " + random.nextLong());
          };
      chain.offer(draft.basedOn(random.nextInt(chain.entries.size())).sign());
    }
    return chain;
  }

  private static Draft draftOf(Entry entry, TestChain before) {
    Header header = entry.header();
    Signer withoutItsKey = new Signer(entry.sender(), Cast.NODE.key());
    Draft draft = new Draft(before, withoutItsKey, header.kind(), header.epoch(), entry.body());
    draft.base = header.base();
    draft.roster = header.roster();
    return draft;
  }

  private static byte[] signatureOf(Entry entry) {
    byte[] encoded = entry.encode();
    return Arrays.copyOfRange(encoded, encoded.length - Ed25519.SIGNATURE_BYTES, encoded.length);
  }

  private static Certificate anotherThan(Certificate sender) {
    return (sender.equals(BOB.certificate()) ? BOB_LAPTOP : BOB).certificate();
  }

  private static Kind anotherThan(Kind kind, Random random) {
    List<Kind> others = Kind.BY_CODE.stream().filter(other -> other != kind).toList();
    return others.get(random.nextInt(others.size()));
  }

  private static Hash flip(Hash hash, Random random) {
    return Hash.of(flip(hash.bytes(), random));
  }

  private static byte[] flip(byte[] bytes, Random random) {
    byte[] flipped = Arrays.copyOf(bytes, Math.max(1, bytes.length));
    flipped[random.nextInt(flipped.length)] ^= (byte) (1 << random.nextInt(8));
    return flipped;
  }
}
