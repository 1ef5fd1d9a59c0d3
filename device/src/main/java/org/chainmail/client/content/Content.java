package org.chainmail.client.content;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;

/**
 * What people say to each other: text, which may be urgent, cite an earlier message or carry a
 * file. Plain text travels as a plain text payload, so the simplest bot needs none of this.
 *
 * <p>Anything else has the type "post/1" and the layout {@code blob text, bool urgent, bool +
 * citation, bool + attachment}.
 */
public record Content(
    String text, boolean urgent, Optional<Citation> cites, Optional<Attachment> file) {
  private static final String TYPE = "post/1";

  public Content {
    // Readers show a remark as a mark on its original, where anything else in it would go unseen.
    if (cites.filter(citation -> citation.kind().isRemark()).isPresent()
        && (!text.isEmpty() || urgent || file.isPresent())) {
      throw new MalformedException(
          "a remark, such as an acknowledgement, holds nothing but its citation");
    }
  }

  public static Content of(String text) {
    return new Content(text, false, Optional.empty(), Optional.empty());
  }

  public static Content acknowledging(Message urgent) {
    return of("").citing(Citation.of(Citation.Kind.ACKNOWLEDGEMENT, urgent));
  }

  /** Empty if the message is not readable, is of another type, or does not parse. */
  public static Optional<Content> in(Message message) {
    return message.content();
  }

  public static Optional<Content> in(Payload payload) {
    if (!payload.type().equals(TYPE)) {
      return payload.text().map(Content::of);
    }
    return MalformedException.orEmpty(
        () -> Optional.of(Decoder.whole(payload.bytes(), "post", Content::read)));
  }

  /** The chunks of the file that a payload carries, if any. */
  public static List<Hash> chunksIn(Payload payload) {
    return payload.type().equals(TYPE)
        ? in(payload).flatMap(Content::file).map(Attachment::chunks).orElse(List.of())
        : List.of();
  }

  /** Asks every reader to acknowledge it. */
  public Content asUrgent() {
    return new Content(text, true, cites, file);
  }

  public Content citing(Citation citation) {
    return new Content(text, urgent, Optional.of(citation), file);
  }

  /**
   * In place of the author's earlier message. It is urgent if that was, so nobody misses it, and
   * has that message's file unless it is given another.
   */
  public Content correcting(Message original) {
    Content correction =
        new Content(
            text,
            urgent,
            Optional.of(Citation.of(Citation.Kind.CORRECTION, original)),
            file.or(() -> original.content().flatMap(Content::file)));
    return original.content().filter(Content::urgent).isPresent()
        ? correction.asUrgent()
        : correction;
  }

  /** With a correction's citation as no more than a reply's. */
  public Content correctingNothing() {
    return cites
        .filter(cited -> cited.kind() == Citation.Kind.CORRECTION)
        .map(cited -> citing(new Citation(Citation.Kind.REPLY, cited.index(), cited.hash())))
        .orElse(this);
  }

  public Content with(Attachment attachment) {
    return new Content(text, urgent, cites, Optional.of(attachment));
  }

  public boolean isAcknowledgement() {
    return cites.isPresent() && cites.get().kind() == Citation.Kind.ACKNOWLEDGEMENT;
  }

  /** Whether it only marks the message that it cites, as an acknowledgement does. */
  public boolean isRemark() {
    return cites.isPresent() && cites.get().kind().isRemark();
  }

  public static boolean isRemark(Payload payload) {
    return citationIn(payload).filter(cited -> cited.kind().isRemark()).isPresent();
  }

  /** Costs nothing for plain text. */
  public static Optional<Citation> citationIn(Payload payload) {
    return payload.type().equals(TYPE) ? in(payload).flatMap(Content::cites) : Optional.empty();
  }

  public <S> S sendTo(Carrier<S, ?, ?> conversation, SendOptions options) {
    return conversation.send(toPayload(), options);
  }

  public Payload toPayload() {
    if (!urgent && cites.isEmpty() && file.isEmpty()) {
      return Payload.ofText(text);
    }
    Encoder out = new Encoder().blob(text.getBytes(StandardCharsets.UTF_8)).bool(urgent);
    out.optional(cites, Citation::write).optional(file, Attachment::write);
    return new Payload(TYPE, out.toBytes());
  }

  /** All of it as text, such as "[urgent] [corrects #12] 5 mg", for readers that show no more. */
  public String describe() {
    List<String> parts = new ArrayList<>();
    if (urgent) {
      parts.add("[urgent]");
    }
    cites.ifPresent(cited -> parts.add("[%s #%d]".formatted(verb(cited.kind()), cited.index())));
    file.ifPresent(it -> parts.add("[file %s, %d bytes]".formatted(it.name(), it.size())));
    if (!text.isEmpty()) {
      parts.add(text);
    }
    return String.join(" ", parts);
  }

  private static String verb(Citation.Kind kind) {
    return switch (kind) {
      case REPLY -> "replies to";
      case CORRECTION -> "corrects";
      case ACKNOWLEDGEMENT -> "acknowledges";
      case CANCELLED -> "had tried to cancel";
      case EXPIRED -> "had given up on";
      case ESCALATED -> "calls the backup to";
    };
  }

  private static Content read(Decoder in) {
    return new Content(
        new String(in.blob(), StandardCharsets.UTF_8),
        in.bool(),
        in.optional(Citation::read),
        in.optional(Attachment::read));
  }

  /** Leaves the text out, so that logs cannot leak it. */
  @Override
  public String toString() {
    return "content of " + text.length() + " characters";
  }

  public static boolean isUrgent(Payload payload) {
    return payload.type().equals(TYPE) && in(payload).filter(Content::urgent).isPresent();
  }
}
