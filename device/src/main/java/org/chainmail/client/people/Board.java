package org.chainmail.client.people;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.chainmail.client.SendId;

/**
 * An audience for notices, such as all staff. It is spread over channels, each a conversation whose
 * title names the board, and whose admins are those who may post.
 *
 * @param tag random, so that nobody outside the audience can pass a channel off as one of its own
 */
public record Board(String audience, String tag) {
  /** Well within a conversation's limit, so that changing a channel's key stays quick. */
  public static final int READERS_PER_CHANNEL = 2000;

  private static final String OPENING = "Notices: ";
  private static final Pattern TITLE =
      Pattern.compile(OPENING + "(.+) \\(([0-9]{1,4}), ([0-9a-f]{8})\\)");

  public static Board named(String audience, SendId fresh) {
    return new Board(audience, fresh.toString().substring(0, 8));
  }

  public static Optional<Board> inTitle(String title) {
    return partsOf(title).map(parts -> new Board(parts.group(1), parts.group(3)));
  }

  /** For the title of a channel. The first is 1. */
  public static int channelIn(String title) {
    return Integer.parseInt(partsOf(title).orElseThrow().group(2));
  }

  private static Optional<Matcher> partsOf(String title) {
    return Optional.of(title)
        .filter(it -> it.startsWith(OPENING))
        .map(TITLE::matcher)
        .filter(Matcher::matches);
  }

  public String titleOf(int channel) {
    return OPENING + audience + " (" + channel + ", " + tag + ")";
  }
}
