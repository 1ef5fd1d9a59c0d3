package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.authority.Authority;
import org.chainmail.authority.AuthorityConfig;
import org.chainmail.authority.AuthorityServer;
import org.chainmail.authority.BrowserConfig;
import org.chainmail.client.AccountKey;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.SigningKey;
import org.chainmail.wire.directory.Enrolment;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.Transport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** An authority in this process, and the commands of its operator. */
abstract class OperatorTest {
  @TempDir Path root;
  Authority authority;
  AuthorityServer server;
  BrowserConfig browsers = BrowserConfig.DEFAULT;

  /** What the last command wrote to standard error. */
  String told = "";

  @BeforeEach
  void createAndStart() throws IOException {
    run(Exit.DONE, "authority", "create", path("ca"), "--operator-out", path("op"));
    start();
  }

  void start() throws IOException {
    authority =
        Authority.open(
            root.resolve("ca"),
            root.resolve("ca").resolve(Authority.KEY_FILE),
            AccountKey.ofThisAccount());
    List<HostAndPort> relays = List.of(HostAndPort.fromParts("relay.example", 7400));
    server =
        AuthorityServer.start(
            authority, new AuthorityConfig("127.0.0.1", 0, List.of(), relays, List.of(), browsers));
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
    authority.close();
  }

  static Certificate enrol(String invitation) {
    byte[] key = SigningKey.generate(Ed25519.portable()).publicKey();
    EventLoopGroup loop = Transport.newGroup("device", 1);
    try {
      return Enrolment.redeem(Invitation.parse(invitation), key, key, "phone", loop, Route.DIRECT)
          .join()
          .certificate();
    } finally {
      var _ = loop.shutdownGracefully();
    }
  }

  String staffList(String... lines) throws IOException {
    return Files.write(root.resolve("staff.csv"), List.of(lines)).toString();
  }

  String operate(int status, List<String> words) {
    return operate(status, words.toArray(String[]::new));
  }

  String operate(int status, String... words) {
    Stream<String> target =
        Stream.of("--operator", path("op"), "--at", server.address().toString());
    return run(
        status,
        Stream.of(Stream.of("authority"), Stream.of(words), target)
            .flatMap(part -> part)
            .toArray(String[]::new));
  }

  /** Returns what went to standard output, or to standard error if the command is to fail. */
  String run(int status, String... words) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    assertThat(Main.run(new PrintWriter(out), new PrintWriter(err), words))
        .as(err.toString())
        .isEqualTo(status);
    told = err.toString();
    return (status == Exit.DONE ? out : err).toString();
  }

  String path(String name) {
    return root.resolve(name).toString();
  }
}
