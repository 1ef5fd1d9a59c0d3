package org.chainmail.authority;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.PushSubscription;
import org.chainmail.wire.authority.Wake;
import org.chainmail.wire.directory.DirectoryLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TakeoverWakingTest {
  @Test
  void aStandbyWakesAPhoneThatSubscribedBeforeItTookOver(@TempDir Path root) throws Exception {
    CompletableFuture<String> pushed = new CompletableFuture<>();
    HttpServer service =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(201, -1);
          exchange.close();
          pushed.complete(exchange.getRequestURI().getPath());
        });
    service.start();
    String origin = "http://127.0.0.1:" + service.getAddress().getPort();
    try (Hospital hospital =
        new Hospital(
            root, "page = 'https://chat.example/'\n[push]\nservices = ['" + origin + "']")) {
      Signer alice = hospital.device("alice");
      PushSubscription.Builder where =
          PushSubscription.newBuilder().setEndpoint(origin + "/bobs-phone");
      hospital.ask(
          hospital.device("bob"), AuthorityRequest.newBuilder().setPushSubscription(where));
      hospital.stop();
      Path standby = Files.createDirectory(root.resolve("standby"));
      for (String file : List.of(Authority.KEY_FILE, DirectoryLog.FILE_NAME)) {
        Files.copy(hospital.folder().resolve(file), standby.resolve(file));
      }
      hospital.start(standby);

      hospital.ask(alice, AuthorityRequest.newBuilder().setWake(Wake.newBuilder().addUsers("bob")));

      assertThat(pushed.get(60, TimeUnit.SECONDS)).isEqualTo("/bobs-phone");
      assertThat(Files.readString(standby.resolve(DirectoryLog.FILE_NAME), ISO_8859_1))
          .doesNotContain("bobs-phone");
    } finally {
      service.stop(0);
    }
  }
}
