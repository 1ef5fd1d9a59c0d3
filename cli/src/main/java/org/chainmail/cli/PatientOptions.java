package org.chainmail.cli;

import java.util.Optional;
import org.chainmail.client.content.Patient;
import org.chainmail.connectors.operations.Messages;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Whom a message is about. */
final class PatientOptions {
  @Option(
      names = "--patient",
      paramLabel = "NAME",
      description = "Whom it is about. Only members can read that.")
  @Nullable String name;

  @Option(names = "--patient-number", paramLabel = "NUMBER", description = "Goes with --patient.")
  @Nullable String number;

  Optional<Patient> patient() {
    return Messages.patient(name, number);
  }
}
