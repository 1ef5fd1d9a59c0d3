package org.chainmail.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.chainmail.protocol.Cast.BOB;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Holds this implementation to the published vectors: it must reach each verdict, and produce each
 * value byte for byte. After adding a case, write them again with {@code -Dvectors.write=true}.
 */
class VectorsTest {
  private static final Path FOLDER = Path.of("..", "conformance", "vectors");
  private static final ObjectMapper JSON = new ObjectMapper();

  private final ObjectNode file =
      JSON.createObjectNode().put("authority_key", hex(Cast.AUTHORITY.publicKey()));
  private final ArrayNode cases = file.putArray("cases");

  @Test
  void chains() throws IOException {
    for (RuleCases.Case rule : RuleCases.all()) {
      TestChain chain = rule.chain();
      ObjectNode vector = add(rule.name()).put("conversation", chain.id().toString());
      vector.put("erased_before", chain.erasedBefore());
      putAll(vector, "chain", chain.entries.stream().map(e -> hex(e.encode())).toList());
      judge(vector, chain, rule.entry(), rule.fault());
    }
    assertPublished("chains.json");
  }

  /** The file is as the first release published it, and is never written again. */
  @Test
  void chainsOfVersionOne() throws IOException {
    JsonNode published = JSON.readTree(FOLDER.resolve("chains-version-1.json").toFile());
    assertThat(published.get("cases")).isNotEmpty();
    for (JsonNode vector : published.get("cases")) {
      ConversationId id = ConversationId.parse(vector.get("conversation").asText());
      TestChain chain = new TestChain(id);
      vector.get("chain").forEach(entry -> chain.append(decode(id, entry)));
      chain.allowErasureBefore(vector.get("erased_before").asLong());
      Optional<Fault> fault = ChainRulesTest.fault(chain, decode(id, vector.get("entry")));
      assertThat(fault.map(Fault::name).orElse("VALID")).isEqualTo(vector.get("verdict").asText());
      if (fault.isEmpty()) {
        assertThat(hex(chain.state().encode())).isEqualTo(vector.get("state").asText());
      }
    }
  }

  private static Entry decode(ConversationId id, JsonNode hex) {
    return Entry.decode(id, HexFormat.of().parseHex(hex.asText()));
  }

  @Test
  void checkpoints() throws IOException {
    TestChain whole =
        TestChain.ward()
            .fillThrough(Limits.CHECKPOINT_INTERVAL)
            .post(Cast.ALICE, Cast.add(Cast.DAVE))
            .fillThrough(6 * Limits.CHECKPOINT_INTERVAL - 1);
    for (int number : List.of(1, 2, 6)) {
      for (boolean cites : List.of(true, false)) {
        TestChain chain = whole.prefix(number * Limits.CHECKPOINT_INTERVAL);
        ObjectNode vector = add((cites ? "cites" : "ignores") + " checkpoint " + number);
        vector.put("snapshot", hex(chain.state().snapshot()));
        vector.put("checkpoint", chain.state().checkpoint().toString());
        Draft next = chain.message(BOB, "hello");
        next.checkpoint = cites ? next.checkpoint : Hash.ZERO;
        judge(
            vector,
            chain,
            next.sign(),
            cites ? Optional.empty() : Optional.of(Fault.WRONG_CHECKPOINT));
      }
    }
    assertPublished("checkpoints.json");
  }

  @Test
  void signatures() throws IOException {
    file.remove("authority_key");
    for (Ed25519Cases.Case signed : Ed25519Cases.all()) {
      add(signed.name())
          .put("key", hex(signed.key()))
          .put("message", hex(signed.message()))
          .put("signature", hex(signed.signature()))
          .put("valid", signed.valid());
    }
    assertPublished("signatures.json");
  }

  @Test
  void receipts() throws IOException {
    TestChain chain = TestChain.ward().fillThrough(4);
    List<Statement> batch =
        IntStream.range(0, 5).mapToObj(i -> chain.stateAt(i).statement()).toList();
    List<Receipt> signed = Receipt.signAll(batch, Cast.NODE);
    Receipt first = signed.getFirst();
    receipt("alone", Receipt.sign(batch.getLast(), Cast.NODE), true);
    signed.forEach(receipt -> receipt(receipt.position() + " in a batch of 5", receipt, true));
    receipt("signed by a device", Receipt.sign(batch.getLast(), BOB), false);
    Signer selfMade = Cast.certify(Role.RELAY, "n1", BOB.key(), BOB.key());
    receipt("signed by an uncertified node", Receipt.sign(batch.getLast(), selfMade), false);
    receipt(
        "another statement",
        new Receipt(batch.get(1), 0, 5, first.path(), first.node(), first.signature()),
        false);
    receipt(
        "another position",
        new Receipt(batch.get(0), 1, 5, first.path(), first.node(), first.signature()),
        false);
    assertPublished("receipts.json");
  }

  @Test
  void revocations() throws IOException {
    List<Revocation> list =
        List.of(Cast.revoke(BOB).revocation(), Cast.revoke(Cast.DAVE).revocation());
    Hash hash = list.get(1).appendTo(list.get(0).appendTo(Hash.ZERO));
    RevocationHead head = RevocationHead.issue(2, hash, 1_800_000_000_000L, Cast.AUTHORITY);
    revocationList("whole", list, head, true);
    revocationList("reordered", list.reversed(), head, false);
    revocationList("one hidden", list.subList(0, 1), head, false);
    revocationList("redated", list, new RevocationHead(2, hash, 1, head.signature()), false);
    assertPublished("revocations.json");
  }

  @Test
  void malformedEntries() throws IOException {
    file.remove("authority_key");
    byte[] good = TestChain.ward().message(BOB, "hi").sign().encode();
    int certificate = good.length - Ed25519.SIGNATURE_BYTES - BOB.certificate().encode().length;
    malformed("empty", new byte[0]);
    malformed("cut off", Arrays.copyOf(good, good.length - 1));
    malformed("a byte too many", Arrays.copyOf(good, good.length + 1));
    malformed("version 3", with(good, 0, 3));
    Draft message = TestChain.ward().message(BOB, "hi");
    malformed(
        "a linked message", message.with(d -> d.roster = Cast.hash("roster")).encode(new byte[64]));
    malformed("a seq of 2^62", with(good, 1, 0x40));
    malformed("an unknown kind", with(good, 9, 9));
    malformed("a flag of 2", with(good, 114, 2));
    malformed("a body length of 2^31", with(good, 115, 0x80));
    malformed("an unknown role", with(good, certificate + 1, 4));
    malformed("a capital in a user name", with(good, certificate + 3, 'B'));
    malformed("a display name that is not UTF-8", with(good, certificate + 7, 0xff));
    assertPublished("malformed-entries.json");
  }

  @Test
  void laterForms() throws IOException {
    Level three = new Level(3);
    laterForm("level 3", three.signedBy(Cast.AUTHORITY), true);
    laterForm("level 2", Level.TWO.signedBy(Cast.AUTHORITY), false);
    laterForm("signed by a member", three.signedBy(BOB.key()), false);
    laterForm(
        "a rota's serial", Revocation.supersession(new UserId("@renal"), 3, Cast.AUTHORITY), false);
    laterForm("a device's revocation", Cast.revoke(BOB).revocation(), false);
    assertPublished("later-forms.json");
  }

  private void laterForm(String name, Revocation word, boolean isTooNew) {
    byte[] entry = new Encoder().u8(LaterFormException.MARK).raw(word.encode()).u8(7).toBytes();
    assertThatThrownBy(() -> Entry.decode(new ConversationId(0, Hash.ZERO), entry), name)
        .isInstanceOfSatisfying(
            LaterFormException.class,
            e ->
                assertThat(Level.TWO.isOutdatedBy(e.signedLevel(), Cast.TRUST))
                    .isEqualTo(isTooNew));
    add(name).put("entry", hex(entry)).put("too_new", isTooNew);
  }

  private static void judge(
      ObjectNode vector, TestChain chain, Entry entry, Optional<Fault> fault) {
    assertThat(ChainRulesTest.fault(chain, entry)).isEqualTo(fault);
    vector.put("entry", hex(entry.encode())).put("verdict", fault.map(Fault::name).orElse("VALID"));
    if (fault.isEmpty()) {
      vector.put("hash", chain.state().head().hash().toString());
      vector.put("root", chain.state().frontier().root().toString());
      vector.put("state", hex(chain.state().encode()));
    }
  }

  private void receipt(String name, Receipt receipt, boolean valid) {
    assertThat(Receipt.decode(receipt.encode()).isAuthentic(Cast.TRUST)).as(name).isEqualTo(valid);
    add(name).put("receipt", hex(receipt.encode())).put("valid", valid);
  }

  private void revocationList(
      String name, List<Revocation> list, RevocationHead head, boolean valid) {
    Hash hash = Hash.ZERO;
    for (Revocation revocation : list) {
      hash = revocation.appendTo(hash);
    }
    assertThat(head.isAuthentic(Cast.TRUST) && head.list().equals(hash)).as(name).isEqualTo(valid);
    ObjectNode vector = add(name);
    putAll(vector, "revocations", list.stream().map(r -> hex(r.encode())).toList());
    vector.put("head", hex(head.encode())).put("valid", valid);
  }

  private void malformed(String name, byte[] entry) {
    assertThatThrownBy(() -> Entry.decode(new ConversationId(0, Hash.ZERO), entry), name)
        .isInstanceOf(MalformedException.class);
    add(name).put("entry", hex(entry));
  }

  private void assertPublished(String name) throws IOException {
    Path path = FOLDER.resolve(name);
    if (Boolean.getBoolean("vectors.write")) {
      Files.writeString(path, file.toPrettyString() + "\n");
    }
    assertThat(file.toPrettyString()).isEqualTo(JSON.readTree(path.toFile()).toPrettyString());
  }

  private ObjectNode add(String name) {
    return cases.addObject().put("name", name);
  }

  private static void putAll(ObjectNode vector, String field, List<String> values) {
    values.forEach(vector.putArray(field)::add);
  }

  private static byte[] with(byte[] bytes, int at, int value) {
    byte[] changed = bytes.clone();
    changed[at] = (byte) value;
    return changed;
  }

  private static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }
}
