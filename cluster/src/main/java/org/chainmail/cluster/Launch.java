package org.chainmail.cluster;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How a process is started, beyond the defaults.
 *
 * @param jvmOptions follow the defaults, and so override them
 * @param cpus a list as {@code taskset} takes it, such as {@code 0-3,8}
 * @param detached whether the process outlives this one and its terminal
 */
public record Launch(
    List<String> jvmOptions,
    List<Path> classPathPrefix,
    Map<String, String> environment,
    Optional<String> cpus,
    boolean detached) {
  public static final Launch DEFAULT =
      new Launch(List.of(), List.of(), Map.of(), Optional.empty(), false);

  /** With the Java options that the user has chosen for servers. */
  public static Launch fromEnvironment() {
    String options = System.getenv().getOrDefault("CHAINMAIL_SERVER_OPTS", "");
    return DEFAULT.withJvmOptions(Splitter.on(' ').omitEmptyStrings().splitToList(options));
  }

  /** Adds to the options given so far. */
  public Launch withJvmOptions(List<String> more) {
    List<String> all = ImmutableList.<String>builder().addAll(jvmOptions).addAll(more).build();
    return new Launch(all, classPathPrefix, environment, cpus, detached);
  }

  public Launch withJvmOptions(String... more) {
    return withJvmOptions(List.of(more));
  }

  /** For a node that must be quick. The options given so far still override these. */
  public Launch withWholeHeap() {
    List<String> first = JavaCommand.defaults("whole-heap.options").toList();
    return new Launch(first, classPathPrefix, environment, cpus, detached)
        .withJvmOptions(jvmOptions);
  }

  public Launch withClassPathPrefix(Path... entries) {
    return new Launch(jvmOptions, List.of(entries), environment, cpus, detached);
  }

  public Launch withEnvironment(Map<String, String> variables) {
    return new Launch(jvmOptions, classPathPrefix, ImmutableMap.copyOf(variables), cpus, detached);
  }

  public Launch withCpus(String list) {
    return new Launch(jvmOptions, classPathPrefix, environment, Optional.of(list), detached);
  }

  public Launch detach() {
    return new Launch(jvmOptions, classPathPrefix, environment, cpus, true);
  }
}
