package org.chainmail.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.function.Consumer;
import org.chainmail.authority.page.Site;
import org.chainmail.authority.web.WebProxy;
import org.chainmail.authority.web.WebTrust;
import org.chainmail.client.Device;
import org.chainmail.client.FrontDoor;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.frames.Addresses;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.wire.Urls;

/** What a hospital's page says of its authority. Like a browser, this trusts the page's host. */
record HospitalPage(FrontDoor door, boolean sharedPcsNeedProvider) {
  private static final int MOST_BYTES = 64 << 10;

  static HospitalPage at(URI page) throws InterruptedException {
    if (!Urls.isSecure(page)) {
      throw new CommandFailure("The address of the hospital's page must start with https://.");
    }
    URI file = Urls.asFolder(page).resolve(Site.SETTINGS);
    WebProxy.installFromEnvironment();
    try (HttpClient http = WebTrust.client(WebTrust.ofThisMachine()).build()) {
      HttpResponse<byte[]> response =
          http.send(
              HttpRequest.newBuilder(file).timeout(Duration.ofSeconds(30)).build(),
              HttpResponse.BodyHandlers.limiting(
                  HttpResponse.BodyHandlers.ofByteArray(), MOST_BYTES));
      if (response.statusCode() != 200) {
        throw new IOException("it answers " + response.statusCode());
      }
      JsonNode site = new ObjectMapper().readTree(response.body());
      return new HospitalPage(
          new FrontDoor(
              TrustAnchor.decode(Base64.getUrlDecoder().decode(site.path("anchor").asText())),
              site.path("authority")
                  .valueStream()
                  .map(it -> Addresses.parse(it.asText()))
                  .toList()),
          site.path("sharedPcs").asText().equals("provider"));
    } catch (IOException | IllegalArgumentException e) {
      throw new CommandFailure("Cannot read %s: %s".formatted(file, WebTrust.explain(e)));
    }
  }

  /** Gives an invitation. */
  String signIn(Consumer<String> tell) {
    return door.signIn(asking(tell));
  }

  Device openAtSharedPc(Consumer<String> tell) {
    SpareKey key = SpareKeyCommands.askForPhrase();
    return door.atSharedPc(key, sharedPcsNeedProvider ? door.signInAtSharedPc(asking(tell)) : "")
        .open();
  }

  private static Consumer<URI> asking(Consumer<String> tell) {
    return address ->
        tell.accept("To sign in, open this in a browser on this machine:\n" + address);
  }
}
