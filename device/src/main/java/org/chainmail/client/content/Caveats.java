package org.chainmail.client.content;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.protocol.ConversationId;

/** What a reader must know of a message besides its words, for interfaces that show only text. */
public final class Caveats {
  public static final String MAY_BE_CORRECTED =
      "MAY HAVE BEEN CORRECTED: messages that could replace it cannot be read here";

  private Caveats() {}

  /** Short phrases, which hold nothing that a sender wrote. {@code time} writes out a moment. */
  public static List<String> of(
      Message message, Annotations annotations, LongFunction<String> time) {
    List<String> caveats = new ArrayList<>();
    if (message.disowned()) {
      caveats.add(Message.DISOWNED);
    }
    annotations.successorOf(message).ifPresent(current -> caveats.add(corrected(message, current)));
    if (annotations.mayBeCorrected(message)) {
      caveats.add(MAY_BE_CORRECTED);
    }
    message.content().stream()
        .flatMap(it -> Stream.concat(it.cites().stream(), it.answers().stream()))
        .distinct()
        .forEach(
            cited -> annotations.whereElse(cited).ifPresent(it -> caveats.add(cited(cited, it))));
    annotations.stopOf(message).map(Caveats::stopped).ifPresent(caveats::add);
    if (message.crossed()) {
      caveats.add(message.letter().map(Caveats::crossed).orElse("crossed"));
    }
    message.overtakenBy().ifPresent(later -> caveats.add("written before its author's #" + later));
    if (annotations.returnedLate(message)) {
      caveats.add(
          "came back late after the restore: later messages may have been written without it");
    }
    if (message.overstated()) {
      caveats.add("claims to have read more than it had");
    }
    if (message.isFromFeed()) {
      caveats.add("feed");
    }
    switch (message.timing()) {
      case ON_TIME -> {}
      case LATE ->
          caveats.add("arrived late: it got here at " + time.apply(message.arrivedAtMillis()));
      case AHEAD -> caveats.add("dated by a clock that was ahead");
    }
    Acknowledgements answers = annotations.acknowledgementsOf(message);
    if (answers.expected() > 0) {
      caveats.add(acknowledged(answers));
    }
    if (annotations.isEscalated(message)) {
      caveats.add("not acknowledged in time, so it went on to the backup");
    }
    return caveats;
  }

  private static String corrected(Message message, Message current) {
    return corrected(
        current.index(),
        Optional.of(current.conversation()).filter(part -> !part.equals(message.conversation())));
  }

  /** Indexes start again after a restore, so one in another part needs that part's id. */
  public static String corrected(long by, Optional<ConversationId> otherPart) {
    return "CORRECTED: #%d%s stands instead"
        .formatted(by, otherPart.map(part -> " of part " + part).orElse(""));
  }

  private static String cited(Citation cited, Annotations.Elsewhere where) {
    return "the #%d that it cites is from before the restore%s"
        .formatted(cited.index(), where.part().map(part -> ", in part " + part).orElse(""));
  }

  public static String stopped(Citation.Kind stop) {
    return stop == Citation.Kind.CANCELLED
        ? "went although its sender had cancelled it"
        : "may have gone late: its sender had no receipt in time";
  }

  private static String crossed(Letter letter) {
    if (letter.missedBeforeRestore()) {
      return "crossed: had not read all that came before the restore";
    }
    return "crossed: had read only through "
        + letter.seen()
        + (letter.skipped().isEmpty() ? "" : ", and not " + letter.skipped());
  }

  private static String acknowledged(Acknowledgements answers) {
    String count = "acknowledged by %d of %d".formatted(answers.given().size(), answers.expected());
    List<String> silent = new ArrayList<>();
    answers.outstanding().forEach(user -> silent.add(user.name()));
    answers.departed().forEach(user -> silent.add(user + " (no longer a member)"));
    return silent.isEmpty() ? count : count + ", not by " + String.join(", ", silent);
  }
}
