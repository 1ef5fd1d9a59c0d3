package org.chainmail.cli;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.chainmail.authority.page.Site;
import org.chainmail.authority.page.SiteCheck;
import org.chainmail.authority.web.WebProxy;
import org.chainmail.authority.web.WebTrust;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.Urls;
import org.chainmail.wire.directory.AuthorityClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "page",
    description = "The static files that make a browser a device. Never serve them from the relay.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {PageCommands.Digest.class, PageCommands.Write.class, PageCommands.Check.class})
@SuppressWarnings("NullAway.Init") // Picocli sets the required fields.
final class PageCommands {
  private PageCommands() {}

  @Command(
      name = "digest",
      description = "Print the digest of this release's page, for this hospital.")
  static class Digest extends AuthorityAction {
    @Override
    int run(AuthorityClient authority) throws IOException {
      if (!Site.isBuilt()) {
        throw new CommandFailure(
            "This build of Chainmail holds no page. Install npm, and build it again.");
      }
      Site site = Site.of(authority.anchor(), authority.site());
      use(site);
      print(site.digest(), new JsonObject().put("digest", site.digest()));
      return Exit.DONE;
    }

    void use(Site site) throws IOException {}
  }

  @Command(
      name = "write",
      description = "Write the files for a web server, and print their digest.")
  static final class Write extends Digest {
    @Parameters(paramLabel = "FOLDER", description = "New or empty.")
    Path folder;

    @Override
    void use(Site site) throws IOException {
      site.writeTo(folder);
    }
  }

  @Command(
      name = "check",
      description = "Fetch every file of a served page, and compare it with a digest.")
  static final class Check extends Action {
    @Parameters(index = "0", paramLabel = "URL")
    URI page;

    @Parameters(index = "1", paramLabel = "DIGEST", description = "As your hospital published it.")
    String digest;

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (!Urls.isSecure(page) || !digest.matches("[0-9a-fA-F]{64}")) {
        throw misuse("give an https:// address, and a digest of 64 hexadecimal digits");
      }
      List<String> differences;
      WebProxy.installFromEnvironment();
      try (HttpClient http = WebTrust.client(WebTrust.ofThisMachine()).build()) {
        differences =
            new SiteCheck(http, page).differencesFrom(Hash.of(HexFormat.of().parseHex(digest)));
      }
      print(
          differences.isEmpty()
              ? page + " serves exactly that page."
              : "NOT THE PUBLISHED PAGE:\n  " + String.join("\n  ", differences),
          new JsonObject().put("matches", differences.isEmpty()).put("differences", differences));
      return differences.isEmpty() ? Exit.DONE : Exit.ALARM;
    }
  }
}
