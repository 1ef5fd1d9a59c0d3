package org.chainmail.lab.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.authority.page.Site;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.wire.Ports;
import org.chainmail.wire.authority.SiteSettings;

/** A real nginx with deploy/nginx.conf, which serves the page and leads to a test's servers. */
final class SampleProxy implements AutoCloseable {
  private static final String CERTIFY =
      "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key.pem -out fullchain.pem";

  private final int port = Integer.getInteger("chainmail.proxy", Ports.free());
  private final int nameServerPort = Ports.free();
  private final Process nginx;

  SampleProxy(LocalCluster cluster, Path folder) throws IOException, InterruptedException {
    this(
        Stream.concat(
                Stream.of(cluster.authorityServer(), cluster.witnesses().getFirst()),
                cluster.nodes().stream())
            .map(Server::address)
            .toList(),
        folder);
    SiteSettings settings =
        SiteSettings.newBuilder()
            .addAuthority(cluster.authorityServer().address().toString())
            .setVia("wss://localhost:" + port + "/to/{host}/{port}")
            .build();
    Site.of(cluster.trustAnchor(), settings).writeTo(folder.resolve("site"));
  }

  /** The servers are the authority, the witness and three nodes. */
  SampleProxy(List<HostAndPort> servers, Path folder) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder(CERTIFY.split(" ")).directory(folder.toFile()).start().waitFor())
        .isZero();
    String scratch =
        Stream.of("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
            .map("%1$s_temp_path %1$s;"::formatted)
            .collect(Collectors.joining());
    String site =
        Files.readString(Path.of("../deploy/nginx.conf"))
            .replace("user www-data;", "daemon off; master_process off;")
            .replace("worker_processes auto", "worker_processes 1")
            .replace("/run/nginx.pid", "pid")
            .replace("\nhttp {", "\nhttp { access_log off;" + scratch)
            .replace("resolver 127.0.0.53", "resolver 127.0.0.1:" + nameServerPort)
            .replace("listen 443", "listen 127.0.0.1:" + port)
            .replace("/etc/chainmail", folder.toString())
            .replace("/var/www/chainmail", folder.resolve("site").toString());
    List<String> names = List.of("authority", "witness", "relay1", "relay2", "relay3");
    for (int i = 0; i < names.size(); i++) {
      site = leadTo(servers.get(i), names.get(i), site);
    }
    Path config = Files.writeString(folder.resolve("nginx.conf"), site);
    nginx =
        new ProcessBuilder(
                "/usr/sbin/nginx", "-p", folder.toString(), "-e", "errors", "-c", config.toString())
            .start();
    await()
        .atMost(Chromium.PATIENCE)
        .ignoreExceptions()
        .failFast(() -> !nginx.isAlive())
        .untilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), port).close());
  }

  private static String leadTo(HostAndPort server, String name, String config) {
    return config.replaceAll(
        name + "\\.example\\.org([:/])\\d+", server.getHost() + "$1" + server.getPort());
  }

  /** On this machine. A test that gives a server a name must answer there. */
  int nameServerPort() {
    return nameServerPort;
  }

  URI address() {
    return URI.create("https://localhost:" + port + "/");
  }

  @Override
  public void close() {
    nginx.destroyForcibly();
  }
}
