package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.chainmail.wire.Ports;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProxyFileTest {
  @TempDir Path folder;

  @Test
  void nginxTakesItWithAHospitalsLongNames() throws IOException {
    Files.writeString(
        folder.resolve("nginx.conf"),
        Files.readString(Path.of("../deploy/nginx.conf"))
            .replace(
                "example.org",
                "clinical-messaging.larkspur-university-hospitals-foundation-trust.example.org")
            .replaceAll("/etc/chainmail/|/run/", folder + "/")
            .replace("listen 443", "listen 127.0.0.1:" + Ports.free())
            .replace("http {", "http { access_log off;"));

    run(
        "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out fullchain.pem -subj /CN=chat");
    run("/usr/sbin/nginx -t -e stderr -p . -c nginx.conf");
  }

  private void run(String command) {
    new Typed(new ProcessBuilder("sh", "-c", command).directory(folder.toFile()), folder)
        .succeeds();
  }
}
