package org.chainmail.client.events;

import java.util.HexFormat;
import org.chainmail.client.ChainmailException;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;

/**
 * A place among the events of one device, in all of its conversations. Store its string.
 *
 * @param offset how much of that page of the device's log lies before it
 * @param check drawn for the page, so that a store which went back cannot mistake it for another
 */
public record Position(long page, int offset, long check) {
  public static final Position START = new Position(0, 0, 0);

  private static final String START_TEXT = "start";

  /** The device never gave that position out, or its store has lost it. */
  public static final class Unknown extends ChainmailException {
    private static final long serialVersionUID = 1;

    public Unknown() {
      super(
          "that position is of another device, or this one's store has since been rebuilt or put back. Read from \"start\", and pass over the messages that you have had");
    }
  }

  /** The reverse of {@link #toString}. */
  public static Position parse(String text) {
    try {
      return text.equals(START_TEXT)
          ? START
          : Decoder.whole(
              HexFormat.of().parseHex(text),
              "position",
              in -> new Position(in.u64(), in.u32(), in.u64()));
    } catch (IllegalArgumentException _) {
      throw new MalformedException("a position is \"start\", or one that an event has given");
    }
  }

  @Override
  public String toString() {
    return equals(START)
        ? START_TEXT
        : HexFormat.of().formatHex(new Encoder().u64(page).u32(offset).u64(check).toBytes());
  }
}
