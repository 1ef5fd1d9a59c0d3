package org.chainmail.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.grack.nanojson.JsonObject;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MemberListsTest extends WritingTest {
  @Test
  void aPageIsSentTheMembersAgainOnlyOnceTheyHaveChanged() {
    detail(""); // Their names are looked up.
    JsonObject first = detail("");
    String tag = first.getString("membersTag");
    assertThat(first.getArray("members")).hasSize(2);

    send(1, "bed 4 is free", Map.of());
    assertThat(detail(tag)).containsEntry("membersTag", tag).doesNotContainKey("members");

    assertThat(doctor.post(at + "remove", Map.of("user", "nurse"))).isEqualTo("true");
    assertThat(detail(tag).getArray("members")).hasSize(1);
  }

  private JsonObject detail(String knownTag) {
    return doctor.get(at + "page?from=0&through=9&members=" + knownTag).getObject("detail");
  }
}
