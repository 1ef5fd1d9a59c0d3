package org.chainmail.client.content;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.chainmail.client.Payload;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;

/** The payloads that carry {@link Content}, in the layouts of docs/messages.md. */
public final class Posts {
  private static final String PREFIX = "post/";
  private static final String FIRST = "post/1";
  private static final String WITH_VERSION = "post/2";
  private static final String EXTENSIBLE = "post/3";

  /** Every type from "post/3" on begins with the same core. */
  private static final Pattern WITH_CORE = Pattern.compile("post/([3-9]|[1-9][0-9]+)");

  /** Stands for all that follows the core in a later type. */
  private static final Extension UNKNOWN_REST = Extension.of("later", new byte[0]).asCritical();

  private static final int MOST_EXTENSIONS = 16;

  private Posts() {}

  static boolean isPost(Payload payload) {
    return payload.type().startsWith(PREFIX);
  }

  static Optional<Content> read(Payload post) {
    return MalformedException.orEmpty(
        () -> Optional.of(Decoder.whole(post.bytes(), "post", in -> read(post.type(), in))));
  }

  private static Content read(String type, Decoder in) {
    String text = new String(in.blob(), StandardCharsets.UTF_8);
    boolean urgent = in.bool();
    Optional<Citation> cites = in.optional(Citation::read);
    Optional<Attachment> file = in.optional(Attachment::read);
    return switch (type) {
      case FIRST -> new Content(text, urgent, cites, file);
      case WITH_VERSION -> new Content(text, urgent, cites, file, Optional.of(Version.read(in)));
      default ->
          new Content(text, urgent, cites, file, in.optional(Version::read), readRest(type, in));
    };
  }

  private static List<Extension> readRest(String type, Decoder in) {
    if (type.equals(EXTENSIBLE)) {
      return withinLimit(in.list(Extension::read));
    }
    if (!WITH_CORE.matcher(type).matches()) {
      throw in.malformed("is of an unknown type");
    }
    in.skipRest();
    return List.of(UNKNOWN_REST);
  }

  /** In the oldest type that holds it, which the most readers know. */
  static Payload write(Content content) {
    Encoder out = new Encoder().blob(Payload.utf8(content.text())).bool(content.urgent());
    out.optional(content.cites(), Citation::write).optional(content.file(), Attachment::write);
    if (content.extensions().isEmpty()) {
      content.version().ifPresent(it -> it.write(out));
      return new Payload(content.version().isPresent() ? WITH_VERSION : FIRST, out.toBytes());
    }
    out.optional(content.version(), Version::write);
    out.list(withinLimit(content.extensions()), Extension::write);
    return new Payload(EXTENSIBLE, out.toBytes());
  }

  private static List<Extension> withinLimit(List<Extension> all) {
    MalformedException.requireAtMost(all.size(), MOST_EXTENSIONS, "the number of extensions");
    return all;
  }
}
