package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** One cluster for all the tests of a class. A JVM runs one such class at a time. */
abstract class SharedWard {
  @TempDir static Path folder;
  static Ward ward;

  @BeforeAll
  static void startTheCluster() {
    ward = new Ward(folder);
    ward.up();
  }

  @AfterAll
  static void stopTheCluster() throws IOException {
    ward.close();
  }
}
