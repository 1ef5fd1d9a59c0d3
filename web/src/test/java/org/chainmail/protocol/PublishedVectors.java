package org.chainmail.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.grack.nanojson.JsonObject;
import com.grack.nanojson.JsonParser;
import com.grack.nanojson.JsonParserException;
import java.util.HexFormat;
import java.util.List;
import org.chainmail.web.Suite;
import org.junit.jupiter.api.Test;

/** Runs in a browser, and judges every case in conformance/vectors. */
final class PublishedVectors {
  @Test
  void chains() throws JsonParserException {
    for (String file : List.of("chains", "chains-version-1")) {
      for (JsonObject vector : cases(file)) {
        TestChain chain = new TestChain(ConversationId.parse(vector.getString("conversation")));
        vector.getArray("chain").forEach(hex -> chain.append(Entry.decode(chain.id(), bytes(hex))));
        judge(vector, chain.state(), chain.allowErasureBefore(vector.getLong("erased_before")));
      }
    }
  }

  @Test
  void checkpoints() throws JsonParserException {
    for (JsonObject vector : cases("checkpoints")) {
      ChainState state = ChainState.fromSnapshot(bytes(vector.get("snapshot")));
      assertThat(state.checkpoint().toString()).isEqualTo(vector.getString("checkpoint"));
      judge(vector, state, new TestChain(state.conversation()));
    }
  }

  @Test
  void signatures() throws JsonParserException {
    for (JsonObject vector : cases("signatures")) {
      byte[] key = bytes(vector.get("key"));
      assertValidity(
          vector,
          Ed25519.isValidKey(key)
              && Ed25519.portable()
                  .verify(key, bytes(vector.get("message")), bytes(vector.get("signature"))));
    }
  }

  @Test
  void receipts() throws JsonParserException {
    for (JsonObject vector : cases("receipts")) {
      assertValidity(vector, Receipt.decode(bytes(vector.get("receipt"))).isAuthentic(Cast.TRUST));
    }
  }

  @Test
  void revocations() throws JsonParserException {
    for (JsonObject vector : cases("revocations")) {
      Hash list = Hash.ZERO;
      for (Object hex : vector.getArray("revocations")) {
        list = Revocation.decode(bytes(hex)).appendTo(list);
      }
      RevocationHead head = RevocationHead.decode(bytes(vector.get("head")));
      assertValidity(vector, head.isAuthentic(Cast.TRUST) && head.list().equals(list));
    }
  }

  @Test
  void malformedEntries() throws JsonParserException {
    for (JsonObject vector : cases("malformed-entries")) {
      byte[] entry = bytes(vector.get("entry"));
      assertThatThrownBy(() -> Entry.decode(new ConversationId(0, Hash.ZERO), entry))
          .isInstanceOf(MalformedException.class);
    }
  }

  private static void judge(JsonObject vector, ChainState state, History history) {
    Entry entry = Entry.decode(state.conversation(), bytes(vector.get("entry")));
    String outcome =
        switch (ChainRules.extend(state, entry, history, Cast.TRUST)) {
          case Verdict.BrokenLink broken -> broken.fault().name();
          case Verdict.Extends next -> HexFormat.of().formatHex(next.state().encode());
        };
    assertThat(outcome)
        .as(vector.getString("name"))
        .isEqualTo(vector.getString("state", vector.getString("verdict")));
  }

  private static void assertValidity(JsonObject vector, boolean valid) {
    assertThat(valid).as(vector.getString("name")).isEqualTo(vector.getBoolean("valid"));
  }

  private static List<JsonObject> cases(String file) throws JsonParserException {
    List<Object> cases = JsonParser.object().from(Suite.ask(file + ".json")).getArray("cases");
    assertThat(cases).isNotEmpty();
    return cases.stream().map(JsonObject.class::cast).toList();
  }

  private static byte[] bytes(Object hex) {
    return HexFormat.of().parseHex((String) hex);
  }
}
