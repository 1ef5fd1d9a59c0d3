package org.chainmail.authority;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.chainmail.authority.push.WakingFiles;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.PushSubscription;
import org.chainmail.wire.authority.Wake;
import org.chainmail.wire.directory.DirectoryLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TakeoverWakingTest {
  private final Set<String> pushed = ConcurrentHashMap.newKeySet();
  private HttpServer service;
  private Hospital hospital;
  private Path standby;
  private Signer alice;

  @BeforeEach
  void start(@TempDir Path root) throws Exception {
    service = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(201, -1);
          exchange.close();
          pushed.add(exchange.getRequestURI().getPath());
        });
    service.start();
    hospital =
        new Hospital(
            root, "page = 'https://chat.example/'\n[push]\nservices = ['" + origin() + "']");
    alice = hospital.device("alice");
    standby = Files.createDirectory(root.resolve("standby"));
    copyToStandby(Authority.KEY_FILE);
  }

  @AfterEach
  void stop() throws IOException {
    hospital.close();
    service.stop(0);
  }

  @Test
  void aStandbyWakesAPhoneThatSubscribedBeforeItTookOver() throws Exception {
    subscribe(hospital.device("bob"), "/bobs-phone");
    hospital.stop();
    copyToStandby(DirectoryLog.FILE_NAME);
    hospital.start(standby);

    wake(Wake.newBuilder().addUsers("bob"));

    until(() -> pushed.contains("/bobs-phone"));
    assertThat(Files.readString(standby.resolve(DirectoryLog.FILE_NAME), ISO_8859_1))
        .doesNotContain("bobs-phone");
  }

  @Test
  void aStandbyPassesOnACallThatWasOpenWhenItTookOver() throws Exception {
    Signer bob = hospital.device("bob");
    Signer cy = hospital.device("cy");
    ListRole.Builder rota =
        ListRole.newBuilder().setName("ICU").addPeople("bob").addPeople("cy").setPatienceSeconds(1);
    UserId role = hospital.operator().listRoles(List.of(rota.build())).getFirst().role();
    // While nobody holds the role, a call stays open however slow this test is.
    wake(
        Wake.newBuilder()
            .addCalls(
                Wake.Call.newBuilder().setRole(role.name()).setMessage(Protos.bytes(Hash.ZERO))));
    try (Standby _ = new Standby(standby, hospital.authority.issuer(), hospital.address)) {
      until(() -> WakingFiles.in(standby).getFilesCount() == 1);
      until(() -> Files.mismatch(fileIn(standby), fileIn(hospital.folder())) < 0);
    }
    hospital.stop();
    hospital.start(standby);
    subscribe(cy, "/cys-phone");

    hospital.authority.handOver(
        Handover.Request.sign(
            role, Head.ZERO, new UserId("bob"), Optional.of(new UserId("cy")), bob));

    until(() -> pushed.contains("/cys-phone"));
  }

  @Test
  void aStandbyKeepsAnArmedWakingUntilItIsSettled() throws Exception {
    Wake.Armed.Builder armed =
        Wake.Armed.newBuilder().setSend(Protos.bytes(Hash.ZERO)).addUsers("bob");
    try (Standby _ = new Standby(standby, hospital.authority.issuer(), hospital.address)) {
      await()
          .atMost(Duration.ofMinutes(2))
          .pollInterval(Duration.ofSeconds(2))
          .pollDelay(Duration.ZERO)
          .until(
              () -> {
                wake(Wake.newBuilder().addArmed(armed)); // Which puts it off again.
                return WakingFiles.in(standby).getFilesCount() == 1;
              });

      wake(Wake.newBuilder().addSettled(armed.getSend()));

      until(() -> WakingFiles.in(standby).getFilesCount() == 0);
    }
  }

  private String origin() {
    return "http://127.0.0.1:" + service.getAddress().getPort();
  }

  private void subscribe(Signer device, String path) throws IOException {
    PushSubscription.Builder where = PushSubscription.newBuilder().setEndpoint(origin() + path);
    hospital.ask(device, AuthorityRequest.newBuilder().setPushSubscription(where));
  }

  private void wake(Wake.Builder wake) throws IOException {
    hospital.ask(alice, AuthorityRequest.newBuilder().setWake(wake));
  }

  private void copyToStandby(String file) throws IOException {
    Files.copy(hospital.folder().resolve(file), standby.resolve(file));
  }

  private static Path fileIn(Path folder) {
    return folder.resolve(DirectoryLog.FILE_NAME);
  }

  private static void until(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(2)).until(condition);
  }
}
