package org.chainmail.lab.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.frames.directory.ProviderSignIns;
import org.chainmail.wire.Ports;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.directory.AuthorityCall;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real authority whose environment names a proxy, with the test in that proxy's place. */
class OutboundProxyTest {
  private final String pushService = "outside.test:" + Ports.free();
  private final String provider = "outside.test:" + Ports.free();
  @TempDir private Path root;
  @AutoClose private ServerSocket proxy;
  @AutoClose private LocalCluster cluster;

  @BeforeEach
  void start() throws IOException {
    proxy = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
    proxy.setSoTimeout(120_000);
    cluster = LocalCluster.create(root.resolve("cluster"), ClusterPlan.ofNodes(3).withShards(1));
    Server authority = cluster.authorityServer();
    Files.writeString(
        authority.config(),
        "[push]\nservices = ['https://%s']\n[provider]\nissuer = 'https://%s'\nclient_id = 'c'\n"
            .formatted(pushService, provider),
        StandardOpenOption.APPEND);
    // So that not even a failure of this test leaves the machine.
    Path hosts = Files.writeString(root.resolve("hosts"), "127.0.0.1 localhost outside.test\n");
    String address = "http://ward:p%40ss@127.0.0.1:" + proxy.getLocalPort();
    authority.launchWith(
        authority
            .launch()
            .withJvmOptions("-Djdk.net.hosts.file=" + hosts)
            .withEnvironment(Map.of("https_proxy", address, "no_proxy", "inside.test")));
    cluster.start();
  }

  @Test
  void theProviderAndPushServicesAreReachedThroughIt() throws Exception {
    AuthorityRequest.Builder signIn =
        AuthorityRequest.newBuilder()
            .setStartSignIn(ProviderSignIns.begin("http://localhost:7429/", new SecureRandom()));
    Thread.startVirtualThread(
        new FutureTask<>(
            () ->
                AuthorityCall.ask(
                    cluster.trustAnchor(),
                    List.of(cluster.authorityServer().address()),
                    null,
                    signIn)));
    expectTunnelTo(provider);

    try (Device ada = enrol("ada");
        Device ben = enrol("ben")) {
      ben.wakeThrough("https://" + pushService + "/ben").join();
      Conversation ward = ada.create("Ward 7", List.of(ben.user())).join();
      Content.of("come now").asUrgent().sendTo(ward, SendOptions.DEFAULT).settled().join();

      expectTunnelTo(pushService);
    }
  }

  private void expectTunnelTo(String target) throws IOException {
    assertThat(answerNext("407 Who\r\nProxy-Authenticate: Basic realm=\"ward\""))
        .startsWith("CONNECT " + target);
    assertThat(answerNext("503 Closed"))
        .startsWith("CONNECT " + target)
        .contains(Base64.getEncoder().encodeToString("ward:p@ss".getBytes(US_ASCII)));
  }

  private String answerNext(String status) throws IOException {
    try (Socket asker = proxy.accept()) {
      BufferedReader in =
          new BufferedReader(new InputStreamReader(asker.getInputStream(), US_ASCII));
      String request = in.lines().takeWhile(it -> !it.isEmpty()).collect(Collectors.joining("\n"));
      String answer = "HTTP/1.1 " + status + "\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
      asker.getOutputStream().write(answer.getBytes(US_ASCII));
      return request;
    }
  }

  private Device enrol(String login) throws IOException {
    cluster.enroll(login, root.resolve(login));
    return Device.open(root.resolve(login));
  }
}
