package org.chainmail.authority.staff;

/** When so many go at once that a list was more likely cut short, or a provider set up wrongly. */
public final class MassLeaving {
  private static final double USUAL_SHARE = 0.05;

  private MassLeaving() {}

  /** {@code few} is how many may go from any staff, however small. */
  public static boolean is(long going, long staff, int few) {
    return going > Math.max(few, USUAL_SHARE * staff);
  }
}
