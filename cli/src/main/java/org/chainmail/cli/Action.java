package org.chainmail.cli;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.chainmail.connectors.text.JsonObject;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that prints for people, or with {@code --json} for scripts. */
abstract class Action implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(names = "--json", description = "Print one JSON object a line.")
  boolean json;

  final PrintWriter out() {
    return spec.commandLine().getOut();
  }

  final void print(Object forPeople, JsonObject forScripts) {
    out().println(json ? forScripts : forPeople);
    out().flush();
  }

  /** Goes to standard error, so that it never mixes with what a script parses. */
  public final void tell(String message) {
    out().flush();
    spec.commandLine().getErr().println(message);
    spec.commandLine().getErr().flush();
  }

  /** From now on, a log that nobody reads stops nothing. */
  final void queueErrors() {
    Terminal.queueErrors(spec.commandLine().getErr());
  }

  final ParameterException misuse(String message) {
    return new ParameterException(spec.commandLine(), message);
  }
}
