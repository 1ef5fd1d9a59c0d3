package org.chainmail.relay.store;

import java.util.IdentityHashMap;
import org.chainmail.relay.command.Command;
import org.chainmail.wire.relay.Append;

/**
 * A command of the log.
 *
 * @param judged the leader's own verdicts on the command's runs, which spare it a second judging.
 *     Every other replica judges for itself.
 */
public record ParsedCommand(Command command, IdentityHashMap<Append, JudgedRun> judged) {
  public static ParsedCommand unjudged(Command command) {
    return new ParsedCommand(command, new IdentityHashMap<>(0));
  }
}
