package org.chainmail.consensus.storage;

import org.chainmail.consensus.peer.Position;

/** The order of log positions, which is the order that elections use. */
public final class Positions {
  public static final Position START = Position.getDefaultInstance();

  /** Past the end of any log. */
  public static final Position UNKNOWN = of(Long.MAX_VALUE, Long.MAX_VALUE);

  private Positions() {}

  public static Position of(long term, long index) {
    return Position.newBuilder().setTerm(term).setIndex(index).build();
  }

  public static boolean reaches(Position position, Position goal) {
    return position.getTerm() == goal.getTerm()
        ? position.getIndex() >= goal.getIndex()
        : position.getTerm() > goal.getTerm();
  }

  /** Whether a log that ends there can hold that commit. An election makes up for no entry. */
  public static boolean holds(Position last, Position committed) {
    return last.getTerm() >= committed.getTerm() && last.getIndex() >= committed.getIndex();
  }

  public static Position max(Position a, Position b) {
    return reaches(a, b) ? a : b;
  }

  public static Position min(Position a, Position b) {
    return reaches(a, b) ? b : a;
  }
}
