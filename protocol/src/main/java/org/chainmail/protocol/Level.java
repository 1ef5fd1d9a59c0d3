package org.chainmail.protocol;

import java.util.Optional;

/**
 * A set of formats that servers and devices read and write. A hospital is at one level, and nothing
 * of a higher one is written until its authority has signed that. From then on, programs that do
 * not support it are shut out.
 *
 * <p>The authority's word is a supersession in the revocation list. So a relay cannot hide it,
 * nobody who has seen it forgets it, and a restored authority is handed it back.
 */
public record Level(int number) {
  /** That of release 0.4.0, and of a hospital whose authority has signed none. */
  public static final Level ONE = new Level(1);

  /** That of release 0.5.0. */
  public static final Level TWO = new Level(2);

  /** That of release 0.6.0. */
  public static final Level THREE = new Level(3);

  /** That of release 0.7.0. */
  public static final Level FOUR = new Level(4);

  /** The lowest at which this release serves. It opens data of any level. */
  public static final Level FLOOR = THREE;

  /** The highest that this release supports. */
  public static final Level NEWEST = FOUR;

  /** No person or role has this name. */
  private static final UserId SUBJECT = new UserId("@.level");

  public Level {
    if (number < 1) {
      throw new MalformedException("there is no feature level " + number);
    }
  }

  /** From a number in a frame. Release 0.4.0 sends none, which reads as 0. */
  public static Level stated(int number) {
    return number == 0 ? ONE : new Level(number);
  }

  /** What an item of the revocation list shows the level to be at least. Checks no signature. */
  public static Level shownBy(Revocation item) {
    return item.subject().equals(SUBJECT) && item.isSupersession()
        ? new Level((int) item.serial())
        : ONE;
  }

  /** Whether an item is the authority's own word for a higher level. */
  public boolean isOutdatedBy(Revocation item, Trust trust) {
    return item.isAuthentic(trust) && isBelow(shownBy(item));
  }

  /** Present below the floor, where programs may be running that would misread this release. */
  public Optional<String> whyTooLow() {
    return isAtLeast(FLOOR)
        ? Optional.empty()
        : Optional.of(
            "the hospital is at feature %s, and this release needs %s. Run 0.6.0 on every server, and then 'chainmail cluster level %d'. See 'From an earlier release' in docs/upgrading.md"
                .formatted(this, FLOOR, FLOOR.number));
  }

  public Revocation signedBy(SigningKey authority) {
    return Revocation.supersession(SUBJECT, number, authority);
  }

  public boolean isAtLeast(Level other) {
    return number >= other.number;
  }

  public boolean isBelow(Level other) {
    return number < other.number;
  }

  public Level max(Level other) {
    return isAtLeast(other) ? this : other;
  }

  @Override
  public String toString() {
    return "level " + number;
  }
}
