package org.chainmail.cli;

import java.net.URI;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a user shows that it is they, and not a thief, who hold the device. */
final class ProofOptions {
  @Option(
      names = "--sign-in",
      paramLabel = "PAGE",
      description = "Prove who you are, at the hospital's page.")
  @Nullable URI page;

  @Option(
      names = "--invitation",
      paramLabel = "TEXT",
      description = "In place of --sign-in. '-' reads it from standard input.")
  @Nullable String invitation;

  /** An invitation, or nothing if neither option was given. */
  String obtain(Consumer<String> tell) throws Exception {
    if (page != null) {
      return HospitalPage.at(page).signIn(tell);
    }
    return invitation != null ? Lines.argumentOrInput(invitation) : "";
  }
}
