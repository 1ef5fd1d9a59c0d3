package org.chainmail.authority.staff;

import org.chainmail.wire.authority.Provided;
import org.chainmail.wire.authority.Provided.Problem;

/** Why one of the identity system's records is not taken. Asking again will not help. */
final class Objection extends Exception {
  private static final long serialVersionUID = 1;

  private final Problem problem;

  Objection(Problem problem, String why) {
    super(why);
    this.problem = problem;
  }

  Provided.Builder toReply() {
    return Provided.newBuilder().setProblem(problem).setWhy(String.valueOf(getMessage()));
  }
}
