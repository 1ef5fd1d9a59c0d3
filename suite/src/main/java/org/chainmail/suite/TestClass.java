package org.chainmail.suite;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A class of tests, and the folder of the module that holds it. */
record TestClass(Path module, String name) {
  /** Goes by the sources, since a build's folder can hold classes that have been deleted. */
  static List<TestClass> allIn(Path checkout) throws IOException {
    List<TestClass> found = new ArrayList<>();
    try (Stream<Path> modules = Files.list(checkout)) {
      for (Path module : modules.sorted().toList()) {
        Path sources = module.resolve("src/test/java");
        if (Files.isDirectory(sources)) {
          namesIn(sources).forEach(name -> found.add(new TestClass(module, name)));
        }
      }
    }
    return found;
  }

  /** The page for browsers and the release take longer to build than all the rest. */
  boolean needsPackaging() {
    return name.endsWith("IT") || name.contains(".browser.") || module.endsWith("web");
  }

  private static List<String> namesIn(Path sources) throws IOException {
    try (Stream<Path> files = Files.walk(sources)) {
      return files
          .map(file -> sources.relativize(file).toString())
          .filter(file -> file.endsWith("Test.java") || file.endsWith("IT.java"))
          .map(file -> file.substring(0, file.lastIndexOf('.')).replace(File.separatorChar, '.'))
          .sorted()
          .toList();
    }
  }
}
