package org.chainmail.cluster.install;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.function.Consumer;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.Server.Kind;
import org.chainmail.wire.identity.PrivateFiles;

/**
 * A server as the units in {@code deploy/} run it. The unit comes from this host's own release, and
 * never from the operator.
 *
 * @param release the unpacked archive that is running
 */
public record SystemdService(Kind kind, Path release, Consumer<String> tell)
    implements Installation {
  private static final String USER = "chainmail";
  private static final String PROGRAM = "/opt/chainmail";
  private static final String STATE = "/var/lib/chainmail";
  private static final String SETTINGS = "/etc/chainmail";
  private static final String JAR = "lib/chainmail.jar";

  @Override
  public ServerSettings.Folders folders() {
    return ServerSettings.Folders.ofService(kind);
  }

  @Override
  public Path settingsFile() {
    return Path.of(SETTINGS, Host.wordFor(kind) + ".toml");
  }

  public String unit() {
    return GeneratedFiles.unitName(kind);
  }

  @Override
  public void prepare() throws IOException, InterruptedException {
    if (!Files.isWritable(Path.of("/etc")) || !Files.isDirectory(Path.of("/run/systemd/system"))) {
      throw new ClusterException(
          "A service is installed by root, on a host that runs systemd. Elsewhere, give --dir.");
    }
    if (kind == Kind.AUTHORITY) {
      run("systemd-creds", "setup");
    }
    installProgram();
    if (new ProcessBuilder("id", USER).start().waitFor() != 0) {
      run(
          "useradd",
          "--system",
          "--user-group",
          "--home-dir",
          STATE,
          "--shell",
          "/usr/sbin/nologin",
          USER);
    }
    run("install", "-d", "-o", USER, "-g", USER, "-m", "700", STATE);
    run("install", "-d", "-m", "755", SETTINGS);
  }

  private void installProgram() throws IOException, InterruptedException {
    if (!Files.exists(Path.of(PROGRAM))) {
      String draft = PROGRAM + ".new";
      run("rm", "-rf", draft);
      run("cp", "-R", release.toString(), draft);
      run("find", draft, "-name", "*.aot", "-delete"); // Such a cache suits only its own copy.
      run("chmod", "-R", "u+w,go-w,a+rX", draft);
      run("sync", "--file-system", draft);
      run("mv", draft, PROGRAM);
    } else if (Files.mismatch(release.resolve(JAR), Path.of(PROGRAM, JAR)) >= 0) {
      throw new ClusterException(
          "%1$s holds another release. Run %1$s/chainmail, or move that folder away."
              .formatted(PROGRAM));
    }
    run("ln", "-sf", PROGRAM + "/chainmail", "/usr/local/bin/chainmail");
  }

  @Override
  public void keepAuthorityKey(byte[] key) throws IOException, InterruptedException {
    String file = SETTINGS + "/authority-key.cred";
    feed(key, "systemd-creds", "encrypt", "--name=authority-key", "-", file);
    run("chmod", "600", file);
    run("sync", "--file-system", file);
  }

  @Override
  public void handOver(Path folder) throws IOException, InterruptedException {
    run("chown", "-R", "-h", USER + ":", folder.toString());
  }

  /** From the next boot on. */
  public void enable() throws IOException, InterruptedException {
    if (kind != Kind.AUTHORITY && !Files.exists(Path.of(PROGRAM, "lib/witness.aot"))) {
      tell.accept("Tuning the server's start-up, which takes about a minute.");
      try {
        run(PROGRAM + "/chainmail", "tune");
      } catch (IOException e) {
        tell.accept(String.valueOf(e.getMessage())); // The server is only slower to start.
      }
    }
    Path units = Path.of("/etc/systemd/system");
    write(units.resolve(unit()), GeneratedFiles.unit(kind));
    // If that Java goes away, the launcher looks in the usual folders.
    write(
        Files.createDirectories(units.resolve(unit() + ".d")).resolve("java.conf"),
        "[Service]\nEnvironment=\"JAVA_HOME=%s\"\n".formatted(System.getProperty("java.home")));
    run("systemctl", "daemon-reload");
    run("systemctl", "enable", unit());
  }

  public void start() throws IOException, InterruptedException {
    run("systemctl", "start", unit());
  }

  private static void write(Path file, String text) throws IOException {
    PrivateFiles.write(file, text.getBytes(UTF_8));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
  }

  private static void run(String... command) throws IOException, InterruptedException {
    feed(new byte[0], command);
  }

  private static void feed(byte[] input, String... command)
      throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (OutputStream in = process.getOutputStream()) {
      in.write(input);
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("'%s' failed: %s".formatted(String.join(" ", command), output.strip()));
    }
  }
}
