package org.chainmail.lab.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
  private final Process nginx;

  SampleProxy(LocalCluster cluster, Path folder) throws IOException, InterruptedException {
    SiteSettings settings =
        SiteSettings.newBuilder()
            .addAuthority(cluster.authorityServer().address().toString())
            .setVia("wss://localhost:" + port + "/to/{host}/{port}")
            .build();
    Site.of(cluster.trustAnchor(), settings).writeTo(folder.resolve("site"));
    assertThat(new ProcessBuilder(CERTIFY.split(" ")).directory(folder.toFile()).start().waitFor())
        .isZero();
    String site =
        Files.readString(Path.of("../deploy/nginx.conf"))
            .replace("listen 443", "listen 127.0.0.1:" + port)
            .replace("/etc/chainmail", folder.toString())
            .replace("/var/www/chainmail", folder.resolve("site").toString());
    site = leadTo(cluster.authorityServer(), "authority", site);
    site = leadTo(cluster.witnesses().getFirst(), "witness", site);
    for (int i = 0; i < 3; i++) {
      site = leadTo(cluster.nodes().get(i), "relay" + (i + 1), site);
    }
    for (String scratch : List.of("client_body", "proxy", "fastcgi", "uwsgi", "scgi")) {
      site += "%1$s_temp_path %1$s;".formatted(scratch);
    }
    Path config =
        Files.writeString(
            folder.resolve("nginx.conf"),
            "daemon off; master_process off; pid pid; events {} http { access_log off;\n%s }"
                .formatted(site));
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

  private static String leadTo(Server server, String name, String config) {
    return config.replaceAll(
        name + "\\.example\\.org([:/])\\d+", server.host() + "$1" + server.port());
  }

  URI address() {
    return URI.create("https://localhost:" + port + "/");
  }

  @Override
  public void close() {
    nginx.destroyForcibly();
  }
}
