package org.chainmail.client.content;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Payload;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.Test;

/**
 * Lays posts out by hand, as docs/messages.md describes them. After adding a case, publish them
 * again with {@code -Dvectors.write=true}.
 */
class PostVectorsTest {
  private static final Path PUBLISHED = Path.of("..", "conformance", "vectors", "posts.json");
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Hash CITED = Hash.digest(new byte[0]);
  private static final String SHOWN = "[urgent] [corrects #12] 5 mg";

  private final ObjectNode file = JSON.createObjectNode();
  private final ArrayNode cases = file.putArray("cases");

  @Test
  void posts() throws IOException {
    whole("a first correction", "post/1", correction());
    whole("a version", "post/2", version(correction()));
    whole("no extensions", "post/3", core().u32(0));
    whole("an extension to skip", "post/3", extension(core().u32(1), "a.b", false));
    Encoder kept = core().u32(1).name("a.b").bool(false).bool(true).bool(true).u64(7).u32(0);
    whole("an extension kept from an earlier version", "post/3", kept);
    whole("16 extensions", "post/3", extensions(16));
    add("a critical extension", "post/3", extension(core().u32(1), "a.b", true), SHOWN, true);
    add("a later type", "post/4", core().u8(255), SHOWN, true);
    add("a much later type", "post/10", core(), SHOWN, true);
    Encoder remark = extension(acknowledgement(), "a.b", false);
    add("a remark with an extension", "post/3", remark, "[acknowledges #12]", false);

    unknown("a remark with a critical one", "post/3", extension(acknowledgement(), "a.b", true));
    unknown("17 extensions", "post/3", extensions(17));
    unknown("out of order", "post/3", extension(extension(core().u32(2), "b", false), "a", false));
    unknown("a name twice", "post/3", extension(extension(core().u32(2), "a", false), "a", false));
    unknown("a capital in a name", "post/3", extension(core().u32(1), "A", false));
    Encoder fleeting = core().u32(1).name("a").bool(false).bool(false).bool(true).u64(7).u32(0);
    unknown("kept and not lasting", "post/3", fleeting);
    unknown("a byte too many", "post/3", core().u32(0).u8(0));
    unknown("a later type without the core", "post/4", correction());
    unknown("a type that is no number", "post/03", core().u32(0));

    if (Boolean.getBoolean("vectors.write")) {
      Files.writeString(PUBLISHED, file.toPrettyString() + "\n");
    }
    assertThat(file.toPrettyString()).isEqualTo(JSON.readTree(PUBLISHED.toFile()).toPrettyString());
  }

  private static Encoder correction() {
    Encoder out = new Encoder().blob(Payload.utf8("5 mg")).bool(true);
    return out.bool(true).u8(1).u64(12).hash(CITED).bool(false);
  }

  private static Encoder version(Encoder out) {
    return out.bool(false).u64(9).u64(0).u64(9).u16(0).hash(CITED).u64(12).bool(false);
  }

  private static Encoder core() {
    return version(correction().bool(true));
  }

  /** As far as its one extension. */
  private static Encoder acknowledgement() {
    Encoder out = new Encoder().u32(0).bool(false);
    return out.bool(true).u8(2).u64(12).hash(CITED).bool(false).bool(false).u32(1);
  }

  private static Encoder extension(Encoder out, String name, boolean critical) {
    return out.name(name).bool(critical).bool(false).bool(false).blob(new byte[] {1, 2});
  }

  private static Encoder extensions(int count) {
    Encoder out = core().u32(count);
    for (int i = 0; i < count; i++) {
      extension(out, "a." + (10 + i), false);
    }
    return out;
  }

  private void whole(String name, String type, Encoder post) {
    add(name, type, post, SHOWN, false);
  }

  private void unknown(String name, String type, Encoder post) {
    add(name, type, post, null, false);
  }

  private void add(String name, String type, Encoder post, String shown, boolean incomplete) {
    Payload payload = new Payload(type, post.toBytes());
    Optional<Content> read = Content.in(payload);
    assertThat(read.map(Content::describe)).as(name).isEqualTo(Optional.ofNullable(shown));
    assertThat(read.filter(Content::isShownInPart).isPresent()).as(name).isEqualTo(incomplete);
    if (type.equals("post/3") && !read.map(Content::extensions).orElse(List.of()).isEmpty()) {
      assertThat(read.orElseThrow().toPayload()).as(name).isEqualTo(payload);
    }
    cases
        .addObject()
        .put("name", name)
        .put("type", type)
        .put("post", HexFormat.of().formatHex(payload.bytes()))
        .put("shown", shown)
        .put("incomplete", incomplete);
  }
}
