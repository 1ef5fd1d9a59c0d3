package org.chainmail.lab.checker;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code chainmail chaos judge}. */
@Command(
    name = "judge",
    description = "Judge a record against each promise. Exit with 1 if any is broken.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
public final class JudgeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FILE", description = "A record.jsonl, as a fault run leaves it.")
  private Path file;

  @Option(names = "--json", description = "Print one JSON object, with every violation.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    Judgement judgement = Judgement.of(new EventIndex(RecordFile.read(file)));
    String text = json ? new ObjectMapper().writeValueAsString(judgement) : judgement.report();
    spec.commandLine().getOut().println(text);
    return judgement.passed() ? 0 : 1;
  }
}
