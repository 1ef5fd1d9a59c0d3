package org.chainmail.cli;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.authority.Authority;
import org.chainmail.authority.KeyReplacement;
import org.chainmail.client.AccountKey;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.protocol.Certificate;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.identity.KeyCover;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "replace-key",
    description = {
      "Give the authority a new key, on the word of the root key. See docs/keys.md.",
      "Without --apply it only shows what would be undone."
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the required fields.
final class ReplaceKeyCommand extends Action {
  @Parameters(
      arity = "0..1",
      paramLabel = "FOLDER",
      description =
          "A copy of the stopped authority's data. Default: the cluster's, which is then restarted with the new key.")
  @Nullable Path folder;

  @Mixin DirOption dir;

  @Option(names = "--root", paramLabel = "FILE", required = true, description = "The root key.")
  Path root;

  @Option(names = "--key", paramLabel = "FILE", description = "The old key. Default: in FOLDER.")
  @Nullable Path key;

  @ArgGroup(multiplicity = "1")
  Theft theft;

  static final class Theft {
    @Option(
        names = "--stolen-since",
        paramLabel = "TIME",
        description = "The earliest that it may have been taken, such as 2027-01-08T14:00Z.")
    @Nullable Instant since;

    @Option(names = "--not-stolen", description = "All that the directory holds is honest.")
    boolean none;
  }

  @Option(
      names = "--keep",
      split = ",",
      paramLabel = "WHAT",
      description =
          "Honest, though from after the theft: a certificate's id, a role's @id, or 'keeper'.")
  Set<String> kept = new LinkedHashSet<>();

  @Option(
      names = "--new-push-key",
      description =
          "Replace that too. No phone is then woken until its page has been opened again.")
  boolean newPushKey;

  @Option(names = "--apply", description = "Replace it.")
  boolean apply;

  @Option(
      names = "--out",
      paramLabel = "FOLDER",
      description = "Where to put the new key and its directory.")
  @Nullable Path out;

  @Override
  public Integer call() throws IOException {
    if (apply && out == null) {
      throw misuse("--apply needs --out, for the new key.");
    }
    if (theft.since != null && theft.since.isAfter(Instant.now())) {
      throw misuse("--stolen-since is in the future.");
    }
    if (!apply || out == null) {
      show(plan(folder != null ? folder : dir.open().fullestAuthorityFolder()));
      tell(
          "Nothing was changed. Name whatever is honest with --keep, and add --apply and --out. That also retires every spare key, and cancels every invitation.");
    } else if (folder != null) {
      replace(folder, out);
      tell(
          "Install the key and the directory in %s on every host of the authority, as docs/keys.md says. Then move that folder to the safe."
              .formatted(out));
    } else {
      replaceIn(dir.open(), out);
      tell("The authority runs with its new key. Move %s to the safe.".formatted(out));
    }
    return Exit.DONE;
  }

  private void replaceIn(LocalCluster cluster, Path to) throws IOException {
    List<Server> hosts = cluster.authorities();
    if (!hosts.stream().allMatch(Server::isLocal)) {
      throw new CommandFailure(
          "The authority runs on other machines. Stop it there, and give its FOLDER.");
    }
    var _ = plan(cluster.fullestAuthorityFolder()); // So that a mistake stops nothing.
    hosts.parallelStream().forEach(Server::stop);
    try {
      replace(cluster.fullestAuthorityFolder(), to);
      cluster.installAuthority(to);
    } finally {
      cluster.start(hosts);
    }
    for (Server host : hosts) {
      cluster.awaitServing(host).ifPresent(why -> tell(host.name() + " is not ready: " + why));
    }
    cluster.connectToAuthority().close(); // Which the operator's own identity thereby follows.
  }

  private void replace(Path data, Path to) throws IOException {
    KeyReplacement replacement = plan(data);
    replacement.writeTo(
        to, AccountKey.isSealed(keyOf(data)) ? AccountKey.ofThisAccount() : KeyCover.NONE);
    show(replacement);
  }

  private KeyReplacement plan(Path data) throws IOException {
    return new KeyReplacement(
        data.resolve(DirectoryLog.FILE_NAME),
        Issuer.load(keyOf(data), AccountKey.ofThisAccount()),
        new KeyReplacement.Orders(
            RootCommand.secretIn(root), Optional.ofNullable(theft.since), kept, newPushKey));
  }

  private Path keyOf(Path data) {
    return key != null ? key : data.resolve(Authority.KEY_FILE);
  }

  private void show(KeyReplacement replacement) {
    for (Certificate suspect : replacement.suspects()) {
      String role = suspect.isSpareKey() ? "spare key" : Ascii.toLowerCase(suspect.role().name());
      show("revoke", suspect.id().toString(), role + " " + suspect.subject());
    }
    replacement
        .rotas()
        .forEach(
            (role, order) ->
                show("revert", role.name(), order.getName() + " to " + order.getPeopleList()));
    replacement
        .keeper()
        .ifPresent(
            order ->
                show(
                    "revert",
                    KeyReplacement.KEEPER,
                    "to " + (order.getUser().isEmpty() ? "nobody" : order.getUser())));
    replacement
        .relisted()
        .forEach(
            user ->
                show(
                    "check",
                    user.name(),
                    user.isRole()
                        ? "has new shifts"
                        : "was listed, renamed, renumbered or dismissed"));
  }

  private void show(String action, String what, String detail) {
    print(
        "%-6s  %s  %s".formatted(action, what, detail),
        new JsonObject().put("action", action).put("what", what).put("detail", detail));
  }
}
