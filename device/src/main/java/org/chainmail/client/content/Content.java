package org.chainmail.client.content;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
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
 * citation, bool + attachment}. A correction has the type "post/2", and its {@link Version} at the
 * end.
 */
public record Content(
    String text,
    boolean urgent,
    Optional<Citation> cites,
    Optional<Attachment> file,
    Optional<Version> version) {
  private static final String TYPE = "post/1";
  private static final String TYPE_WITH_VERSION = "post/2";

  public Content {
    // Readers show a remark as a mark on its original, where anything else in it would go unseen.
    if (cites.filter(citation -> citation.kind().isRemark()).isPresent()
        && (!text.isEmpty() || urgent || file.isPresent())) {
      throw new MalformedException(
          "a remark, such as an acknowledgement, holds nothing but its citation");
    }
    if (version.isPresent()
        && cites.filter(it -> it.kind() == Citation.Kind.CORRECTION).isEmpty()) {
      throw new MalformedException("only a correction is a version of another message");
    }
  }

  public Content(String text, boolean urgent, Optional<Citation> cites, Optional<Attachment> file) {
    this(text, urgent, cites, file, Optional.empty());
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
    if (!isPost(payload)) {
      return payload.text().map(Content::of);
    }
    boolean hasVersion = payload.type().equals(TYPE_WITH_VERSION);
    return MalformedException.orEmpty(
        () -> Optional.of(Decoder.whole(payload.bytes(), "post", in -> read(in, hasVersion))));
  }

  private static boolean isPost(Payload payload) {
    return payload.type().equals(TYPE) || payload.type().equals(TYPE_WITH_VERSION);
  }

  /** Whether it is meant for people, unlike a program's own type, and yet cannot be read. */
  public static boolean isOfUnknownForm(Payload payload) {
    return payload.type().startsWith("post/") && in(payload).isEmpty();
  }

  /** The correction in a payload, if it has yet to be given its place among its versions. */
  public static Optional<Content> draftIn(Payload payload) {
    return versionIn(payload).filter(it -> it.version.orElseThrow().isDraft());
  }

  /** The correction in a payload, if it has a {@link Version}. Costs nothing for all else. */
  public static Optional<Content> versionIn(Payload payload) {
    return payload.type().equals(TYPE_WITH_VERSION) ? in(payload) : Optional.empty();
  }

  /** The chunks of the file that a payload carries, if any. */
  public static List<Hash> chunksIn(Payload payload) {
    return isPost(payload)
        ? in(payload).flatMap(Content::file).map(Attachment::chunks).orElse(List.of())
        : List.of();
  }

  /** Asks every reader to acknowledge it. */
  public Content asUrgent() {
    return new Content(text, true, cites, file, version.map(Version::choosingUrgency));
  }

  public Content citing(Citation citation) {
    return new Content(text, urgent, Optional.of(citation), file);
  }

  /**
   * In place of whichever version of the author's earlier message stands. It is urgent if that is,
   * so nobody misses it, and has that version's file unless it is given another.
   */
  public Content correcting(Message anyVersion) {
    Content earlier = anyVersion.content().orElse(of(""));
    Content kept =
        new Content(
            text,
            earlier.urgent,
            Optional.of(Citation.of(Citation.Kind.CORRECTION, anyVersion)),
            earlier.file,
            Optional.of(Version.after(anyVersion)));
    Content correction = urgent ? kept.asUrgent() : kept;
    return file.map(correction::with).orElse(correction);
  }

  /** For sending again what was not saved. A correction then follows what has come since. */
  public Content writtenAnew() {
    return new Content(text, urgent, cites, file, version.map(Version::asDraft));
  }

  /** The version that it cites, if it is a correction. */
  public Optional<Citation> corrects() {
    return cites.filter(cited -> cited.kind() == Citation.Kind.CORRECTION);
  }

  /** What it replies to. A correction keeps that of its first version. */
  public Optional<Citation> answers() {
    return version
        .flatMap(Version::answers)
        .or(() -> cites.filter(cited -> cited.kind() == Citation.Kind.REPLY));
  }

  /** With a correction's citation as no more than a reply's. */
  public Content correctingNothing() {
    return corrects()
        .map(cited -> citing(new Citation(Citation.Kind.REPLY, cited.index(), cited.hash())))
        .orElse(this);
  }

  public Content with(Attachment attachment) {
    return new Content(
        text, urgent, cites, Optional.of(attachment), version.map(Version::choosingFile));
  }

  /** For a correction that withdraws the file. */
  public Content withoutFile() {
    return new Content(text, urgent, cites, Optional.empty(), version.map(Version::choosingFile));
  }

  /** For a correction whose file may never be saved, so that later ones do not count on it. */
  public Content awaitingItsFile() {
    return new Content(
        text, urgent, cites, Optional.empty(), version.map(Version::choosingNoFileYet));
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
    return isPost(payload) ? in(payload).flatMap(Content::cites) : Optional.empty();
  }

  public <S> S sendTo(Carrier<S, ?, ?> conversation, SendOptions options) {
    return conversation.send(toPayload(), options);
  }

  public Payload toPayload() {
    if (!urgent && cites.isEmpty() && file.isEmpty()) {
      return Payload.ofText(text);
    }
    Encoder out = new Encoder().blob(Payload.utf8(text)).bool(urgent);
    out.optional(cites, Citation::write).optional(file, Attachment::write);
    version.ifPresent(it -> it.write(out));
    return new Payload(version.isPresent() ? TYPE_WITH_VERSION : TYPE, out.toBytes());
  }

  /** All of it as text, such as "[urgent] [corrects #12] 5 mg", for readers that show no more. */
  public String describe() {
    List<String> parts = new ArrayList<>();
    if (urgent) {
      parts.add("[urgent]");
    }
    Stream.concat(cites.stream(), version.flatMap(Version::answers).stream())
        .forEach(cited -> parts.add("[%s #%d]".formatted(verb(cited.kind()), cited.index())));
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

  private static Content read(Decoder in, boolean hasVersion) {
    return new Content(
        new String(in.blob(), StandardCharsets.UTF_8),
        in.bool(),
        in.optional(Citation::read),
        in.optional(Attachment::read),
        hasVersion ? Optional.of(Version.read(in)) : Optional.empty());
  }

  /** Leaves the text out, so that logs cannot leak it. */
  @Override
  public String toString() {
    return "content of " + text.length() + " characters";
  }

  public static boolean isUrgent(Payload payload) {
    return isPost(payload) && in(payload).filter(Content::urgent).isPresent();
  }
}
