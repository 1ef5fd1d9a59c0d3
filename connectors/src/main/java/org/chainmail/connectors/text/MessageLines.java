package org.chainmail.connectors.text;

import com.google.common.base.Joiner;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.chainmail.client.Item;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.content.Acknowledgements;
import org.chainmail.client.content.AlertRemarks;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Caution;
import org.chainmail.client.content.Caveats;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Version;
import org.chainmail.client.text.Legible;
import org.chainmail.device.content.TranscriptParts;
import org.chainmail.protocol.UserId;

/** One verified entry as a line of output. */
public final class MessageLines {
  private MessageLines() {}

  public static String line(Item item, Annotations annotations) {
    return switch (item) {
      case Message message ->
          message.index()
              + "  "
              + message.letter().map(_ -> Wording.time(message.atMillis()) + "  ").orElse("")
              + message.author()
              + caveats(message, annotations)
              + mentions(annotations.completed(message))
              + ": "
              + Wording.indented(
                  Legible.withHarmlessFormatting(
                      TranscriptParts.body(annotations.completed(message))));
      case MembershipChange change ->
          "%d  * %s %s"
              .formatted(
                  change.index(),
                  change.sender().subject(),
                  TranscriptParts.describeInFull(change, UserId::name));
    };
  }

  /** Before the colon, where the text of a message cannot put them. */
  private static String caveats(Message message, Annotations annotations) {
    return Caveats.of(message, annotations, Wording::time).stream()
        .map(caveat -> " [" + caveat + "]")
        .collect(Collectors.joining());
  }

  private static String mentions(Message message) {
    List<UserId> users =
        message
            .content()
            .map(it -> it.isRemark() ? AlertRemarks.takerIn(it).stream().toList() : it.mentioned())
            .orElse(List.of());
    return users.isEmpty() ? "" : " [for " + Joiner.on(", ").join(users) + "]";
  }

  public static JsonObject json(Message written, Annotations annotations) {
    Message message = annotations.completed(written);
    Optional<Content> content = message.content();
    Optional<Citation> cites = content.flatMap(Content::cites);
    JsonObject line =
        new JsonObject()
            .put("index", message.index())
            .put("hash", message.hash())
            .put("sender", message.author())
            .put("text", message.text().orElse(null))
            .put("crossed", message.crossed())
            .put(
                "time",
                message.letter().map(_ -> Instant.ofEpochMilli(message.atMillis())).orElse(null))
            .put("kind", cites.map(cited -> Wording.name(cited.kind())).orElse("message"))
            .put("body", content.map(Content::text).orElse(null))
            .put("urgent", content.filter(Content::urgent).isPresent())
            .put("cites", cites.map(Citation::index).orElse(null))
            .put("file", content.flatMap(Content::file).map(MessageLines::json).orElse(null))
            .put("corrected_by", annotations.successorOf(message).map(Message::index).orElse(null))
            .put("conversation", message.conversation());
    putExceptions(line, message, annotations);
    return line;
  }

  private static JsonObject json(Attachment file) {
    return new JsonObject()
        .put("name", file.name())
        .put("type", file.type())
        .put("size", file.size());
  }

  private static void putExceptions(JsonObject line, Message message, Annotations annotations) {
    if (message.content().filter(Content::urgent).isPresent()) {
      Acknowledgements answers = annotations.acknowledgementsOf(message);
      List<UserId> given = answers.given().stream().map(Message::author).toList();
      line.put("acknowledged_by", given).put("outstanding", answers.outstanding());
      if (!answers.departed().isEmpty()) {
        line.put("departed", answers.departed());
      }
      if (!answers.excused().isEmpty()) {
        line.put("excused", answers.excused());
      }
    }
    message
        .content()
        .flatMap(Content::version)
        .flatMap(Version::answers)
        .ifPresent(cited -> line.put("replies_to", cited.index()));
    message
        .content()
        .map(Content::mentioned)
        .filter(it -> !it.isEmpty())
        .ifPresent(it -> line.put("mentions", it));
    message
        .content()
        .flatMap(Content::patient)
        .ifPresent(it -> line.put("patient", it.name()).put("patient_number", it.number()));
    if (message.legibility() != Message.Legibility.READABLE) {
      line.put("unreadable", Wording.name(message.legibility()));
    }
    Caution.allOf(message, annotations).forEach(caution -> caution.fields().forEach(line::put));
  }
}
