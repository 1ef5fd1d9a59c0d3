package org.chainmail.lab.chaos;

import java.nio.file.Files;
import java.nio.file.Path;

/** Holds up a sabotaged relay's reads for as long as a file exists. */
public final class ReadGate {
  private ReadGate() {}

  static Path fileIn(Path folder) {
    return folder.resolve("reads-wait").toAbsolutePath();
  }

  public static void pass(String file) throws InterruptedException {
    while (Files.exists(Path.of(file))) {
      Thread.sleep(50);
    }
  }
}
