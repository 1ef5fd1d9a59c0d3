package org.chainmail.cli;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.wire.Ports;

/** A three-node cluster with enrolled users, driven only through the release's own launcher. */
final class Ward implements AutoCloseable {
  /** Long enough for a failover on a busy machine. */
  static final String WAIT = "--wait=120";

  private static final Path LAUNCHER = Path.of(System.getProperty("release"), "chainmail");

  private static final int NO_HISTORY = 3;

  /** Three for each of up to eight servers. This process keeps them while the cluster is down. */
  private final int firstPort = Ports.freeBlock(24);

  private final Path folder;
  private final Path launcher;
  private final Queue<Typed> started = new ConcurrentLinkedQueue<>();

  private Map<String, String> shared = Map.of();

  Ward(Path folder) {
    this(folder, LAUNCHER);
  }

  private Ward(Path folder, Path launcher) {
    this.folder = folder;
    this.launcher = launcher;
  }

  /**
   * The same cluster and devices, driven by the last release. Building that takes a minute, once.
   */
  Ward onPreviousRelease() {
    return onRelease("0.6.0");
  }

  Ward onRelease(String version) {
    Typed build = new Typed(new ProcessBuilder("../upgrade/previous-release", version), folder);
    assumeTrue(build.exitStatus() != NO_HISTORY, build::err);
    return new Ward(folder, Path.of(build.succeeds().out().strip()));
  }

  /** Stops a server, and starts it on this release. */
  void takeOver(String server) {
    onCluster("cluster", "stop", server).succeeds();
    onCluster("cluster", "start", server).succeeds();
  }

  void awaitSettled() {
    onCluster("cluster", "status", "--settled=120").succeeds();
  }

  Path dir() {
    return folder.resolve("cluster");
  }

  Path home(String device) {
    return folder.resolve(device);
  }

  /** For every later command, and the servers that it starts. */
  void export(Map<String, String> variables) {
    shared = variables;
  }

  void up(String... options) {
    String[] up = {"up", "--detach", "--no-demo", "--shards=3", "--port=" + firstPort};
    boolean saysHowMany = Stream.of(options).anyMatch(it -> it.startsWith("--witnesses"));
    onCluster(with(saysHowMany ? up : with(up, "--witnesses=1"), options)).succeeds();
  }

  void enroll(String... users) {
    Stream.of(users)
        .map(user -> onCluster("enroll", user, "--home", home(user).toString()))
        .toList()
        .forEach(Typed::succeeds);
  }

  /** The locale is the hardest one for Unicode, and the home folder is the test's own. */
  Typed type(String... words) {
    return type(Map.of(), words);
  }

  Typed type(Map<String, String> variables, String... words) {
    return run(Stream.concat(Stream.of(launcher.toString()), Stream.of(words)).toList(), variables);
  }

  /** A program that is given the launcher, and a device's folder, as its last arguments. */
  Typed bot(String device, String... words) {
    return run(List.of(with(words, launcher.toString(), WAIT, "--home", home(device).toString())));
  }

  Typed withPhrase(String phrase, String... words) {
    return type(Map.of("CHAINMAIL_PHRASE", phrase), with(words, WAIT));
  }

  private Typed run(List<String> words) {
    return run(words, Map.of());
  }

  private Typed run(List<String> words, Map<String, String> variables) {
    ProcessBuilder command = new ProcessBuilder(words);
    command.environment().keySet().removeIf(name -> name.startsWith("CHAINMAIL_"));
    command.environment().putAll(shared);
    command.environment().putAll(variables);
    command.environment().put("LC_ALL", "C");
    command.environment().put("HOME", folder.toString());
    command
        .environment()
        .put(
            "CHAINMAIL_SERVER_OPTS",
            System.getenv().getOrDefault("CHAINMAIL_SERVER_OPTS", "") + " -Xmx768m");
    command.environment().putIfAbsent("CHAINMAIL_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
    Typed typed = new Typed(command.directory(folder.toFile()), folder);
    started.add(typed);
    return typed;
  }

  Typed onCluster(String... words) {
    return type(with(words, "--dir", dir().toString()));
  }

  Typed as(String device, String... words) {
    boolean waits = Stream.of(words).anyMatch(word -> word.startsWith("--wait"));
    return type(with(waits ? words : with(words, WAIT), "--home", home(device).toString()));
  }

  String create(String founder, String title, String others) {
    return as(founder, "new", title, "--with", others).succeeds().out().strip();
  }

  List<JsonNode> read(String device, String conversation) {
    return as(device, "read", conversation, "--json").succeeds().lines();
  }

  JsonNode status() {
    return onCluster("cluster", "status", "--json").succeeds().line();
  }

  /** Sends SIGKILL to all of these nodes before it waits for any. */
  void kill(String... nodes) {
    JsonNode status = status();
    status
        .get("nodes")
        .valueStream()
        .filter(node -> List.of(nodes).contains(node.get("id").asText()))
        .forEach(
            node -> ProcessHandle.of(node.get("pid").asLong()).orElseThrow().destroyForcibly());
    await()
        .atMost(Typed.PATIENCE)
        .until(
            () ->
                status()
                    .get("nodes")
                    .valueStream()
                    .noneMatch(
                        n ->
                            n.get("up").asBoolean()
                                && List.of(nodes).contains(n.get("id").asText())));
  }

  static List<String> texts(List<JsonNode> messages) {
    return messages.stream().map(message -> message.get("text").asText()).toList();
  }

  static List<String> numbered(String prefix, int from, int to) {
    return IntStream.range(from, to).mapToObj(number -> prefix + " " + number).toList();
  }

  /** The cluster stays up. */
  void killCommands() {
    started.forEach(Typed::kill);
  }

  @Override
  public void close() throws IOException {
    killCommands();
    if (LocalCluster.existsIn(dir())) {
      onCluster("down").succeeds();
    }
  }

  static String[] with(String[] words, String... more) {
    return Stream.concat(Stream.of(words), Stream.of(more)).toArray(String[]::new);
  }
}
