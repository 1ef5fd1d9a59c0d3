package org.chainmail.client.content;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.client.content.ReportLabel.Status;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * The mark on a laboratory's report that its order has another. A report lists those that were
 * posted before it, and readers mark each of them with it in turn. It holds no free text.
 *
 * @param own the label of the report that bears the mark
 * @param at empty if the other was not in this conversation, as when it went to another ward
 * @param cameLater whether the other was posted after the report that bears the mark
 */
public record OtherReport(
    ReportLabel own,
    ReportLabel label,
    boolean isOfAnotherTest,
    Optional<Posted> at,
    boolean cameLater) {
  static final String EXTENSION = "reports";

  private static final Comparator<OtherReport> GRAVEST_FIRST =
      Comparator.comparing(OtherReport::warns)
          .thenComparing(it -> it.label.status().revises())
          .thenComparing(it -> it.label.time())
          .thenComparing(it -> it.at.map(posted -> posted.place.index()).orElse(-1L))
          .reversed();

  /** As a report lists one that came before it. */
  public OtherReport(
      ReportLabel own, ReportLabel label, boolean isOfAnotherTest, Optional<Posted> at) {
    this(own, label, isOfAnotherTest, at, false);
  }

  public record Posted(Place place, Hash hash) {
    public static Posted of(Message message) {
      return new Posted(Place.of(message), message.hash());
    }
  }

  /** Critical, so that a reader which cannot show the marks says that something is missing. */
  static Extension toExtension(List<OtherReport> others) {
    return Extension.of(EXTENSION, new Encoder().list(others, OtherReport::write).toBytes())
        .asCritical();
  }

  static Optional<List<OtherReport>> in(Extension extension) {
    byte[] bytes = extension.data().toByteArray();
    return MalformedException.orEmpty(
        () -> Optional.of(Decoder.whole(bytes, EXTENSION, in -> in.list(OtherReport::read))));
  }

  /**
   * The gravest first. One that has come to the conversation since is given only with its place.
   */
  public static List<OtherReport> merged(
      Collection<OtherReport> one, Collection<OtherReport> more) {
    return Stream.concat(one.stream(), more.stream())
        .distinct()
        .filter(it -> it.at.isPresent() || more.stream().noneMatch(it::hasComeAs))
        .sorted(GRAVEST_FIRST)
        .toList();
  }

  private boolean hasComeAs(OtherReport later) {
    return later.at.isPresent()
        && label.equals(later.label)
        && isOfAnotherTest == later.isOfAnotherTest;
  }

  /** The mark that the other gets from the message which lists it. */
  OtherReport turnedTo(Message lister) {
    return new OtherReport(label, own, isOfAnotherTest, Optional.of(Posted.of(lister)), true);
  }

  /** A laboratory's clock can go back, and a report can be held up, so both must agree. */
  private boolean isEarlier() {
    return !cameLater && label.isDatedBefore(own);
  }

  /** False only if the other is plainly the earlier, has no higher status, and revises nothing. */
  public boolean warns() {
    return !isEarlier()
        || label.status().revises()
        || (own.status() == Status.PRELIMINARY && label.status() != Status.PRELIMINARY);
  }

  /** Without where to find it. */
  public String words() {
    String test = isOfAnotherTest ? " of a related test" : "";
    String deed =
        switch (label.status()) {
          case PRELIMINARY, FINAL, CORRECTED -> "sent a " + label.status() + " report" + test;
          case UNSTATED -> "sent another report" + test;
          case WITHDRAWN -> "WITHDREW results" + (isOfAnotherTest ? test : " of this order");
          case CANCELLED -> "CANCELLED " + (isOfAnotherTest ? "a related test" : "this order");
        };
    return "The laboratory "
        + deed
        + (isEarlier() ? " earlier," : "")
        + (label.time().isEmpty() ? "" : " at " + label.time())
        + (at.isPresent() ? "" : ". It is not in this conversation");
  }

  Map<String, @Nullable Object> fields() {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("status", label.status().name().toLowerCase(Locale.ROOT));
    fields.put("time", label.time().isEmpty() ? null : label.time());
    fields.put("warns", warns());
    fields.put("conversation", at.map(it -> it.place.part()).orElse(null));
    fields.put("index", at.map(it -> it.place.index()).orElse(null));
    fields.put("text", words());
    return fields;
  }

  private static OtherReport read(Decoder in) {
    return new OtherReport(
        ReportLabel.read(in),
        ReportLabel.read(in),
        in.bool(),
        in.optional(_ -> new Posted(Place.read(in), in.hash())),
        in.bool());
  }

  private void write(Encoder out) {
    own.write(out);
    label.write(out);
    out.bool(isOfAnotherTest)
        .optional(
            at,
            (it, _) -> {
              it.place.write(out);
              out.hash(it.hash);
            })
        .bool(cameLater);
  }
}
