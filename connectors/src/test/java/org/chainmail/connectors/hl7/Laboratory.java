package org.chainmail.connectors.hl7;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes messages, and hands them to a poster whose wards are in memory. */
abstract class Laboratory {
  PaperChat chat = new PaperChat();
  private int controlIds;

  /** The minute is that of the report. Each result is the fields of an OBX from the third on. */
  String report(int minute, String status, String... results) {
    return "MSH|^~\\&|LIS|LARK|||2027010809%02d||ORU^R01|%d|P|2.5.1\rPID|1||H123||Okafor^Ada\rPV1|1|I|7N\r"
            .formatted(minute, ++controlIds)
        + "OBR|1||A1|UE|||202701080830"
        + "|".repeat(18)
        + status
        + "\r"
        + Stream.of(results).map(it -> "OBX|1|NM|" + it + "\r").collect(Collectors.joining());
  }

  String headOf(int minute) {
    return report(minute, "F").replaceFirst("OBR.*\r", "");
  }

  void post(String... messages) throws Rejection, InterruptedException {
    for (String message : messages) {
      ForgottenPosts forgotten = new ForgottenPosts(chat, Duration.ZERO);
      forgotten.search();
      var _ =
          new ResultPoster(chat, forgotten, ward -> chat.ward(PaperChat.idOf(ward)), UTF_8)
              .post(new Hl7Message(message.getBytes(UTF_8)));
    }
  }

  List<String> standingIn(String ward) {
    return chat.standingIn(ward).stream().map(PaperChat.Sent::text).toList();
  }

  /** The marks on the only report in 7N that has these words. */
  List<String> marksOn(String words) {
    return marksOn(words, "7N");
  }

  List<String> marksOn(String words, String ward) {
    PaperChat.Sent report =
        chat.standingIn(ward).stream()
            .filter(it -> it.text().contains(words))
            .collect(onlyElement());
    return chat.marksOn(report).stream()
        .map(it -> it.words() + it.at().map(at -> ": see #" + at.place().index()).orElse(""))
        .toList();
  }

  String standing() {
    return String.join("\n\n", standingIn("7N"));
  }
}
