package org.chainmail.connectors.pipe;

import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.text.Wording;

/** The operations that a program can ask for. */
public enum Op {
  SEND,
  ACKNOWLEDGE,
  ALERT,
  TAKE,
  GIVE_BACK,
  CALL_OFF,
  SAVE,
  FOLLOW,
  LIST,
  FOUND,
  MEMBERS,
  STATUS,
  WITHDRAW,
  TAG,
  REACHED,
  TEAM_CALL,
  POST_NOTICE,
  COUNT_NOTICE,
  MUTE,
  UNMUTE,
  OFF_DUTY,
  ON_DUTY,
  DUTY;

  private final String word = Wording.name(this);

  public static Optional<Op> find(String word) {
    return Stream.of(values()).filter(it -> it.word.equals(word)).findAny();
  }

  static Op named(String word) {
    return find(word)
        .orElseThrow(
            () ->
                new CommandFailure(
                    Stream.of(values())
                        .map(Op::toString)
                        .collect(Collectors.joining(", ", "\"op\" is one of ", "."))));
  }

  @Override
  public String toString() {
    return word;
  }
}
