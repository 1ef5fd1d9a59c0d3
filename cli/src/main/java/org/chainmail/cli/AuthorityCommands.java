package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.authority.Authority;
import org.chainmail.client.AccountKey;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.Scope;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.KeyCover;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "authority",
    description = "Run the hospital's identity key: invite staff, certify servers, revoke.",
    subcommands = {
      AuthorityCommands.Create.class,
      ServeCommands.RunAuthority.class,
      AuthorityCommands.Certify.class,
      InviteCommand.class,
      SyncCommand.class,
      ServiceCommand.class,
      ListCommand.class,
      RoleCommand.class,
      UnwakeableCommand.class,
      KeeperCommand.class,
      RootCommand.class,
      ReplaceKeyCommand.class,
      ConfirmCommand.class,
      SuspendCommand.class,
      RevokeCommand.class,
      OperatorsCommand.class,
      ActsCommands.Log.class,
      ActsCommands.Check.class,
      AuthorityCommands.Recover.class
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the required fields.
final class AuthorityCommands {
  private AuthorityCommands() {}

  /** Works on the folder of an authority that is not running, and certifies an operator. */
  abstract static class Offline extends Action {
    @Parameters(paramLabel = "FOLDER", description = "The authority's data.")
    Path folder;

    @Option(
        names = "--operator-out",
        paramLabel = "FOLDER",
        required = true,
        description = "Where to put the new operator's identity.")
    Path out;

    @Option(
        names = "--operator-name",
        paramLabel = "NAME",
        defaultValue = "operator",
        description = "Default: operator.")
    UserId name;

    @Option(
        names = "--key",
        paramLabel = "FILE",
        description = "The authority's key, as a plain file. Default: encrypted, in FOLDER.")
    @Nullable Path key;

    abstract Authority open(Path keyFile) throws IOException;

    @Override
    public final Integer call() throws IOException {
      prepareForIdentity(out);
      Path keyFile = key == null ? folder.resolve(Authority.KEY_FILE) : key;
      try (Authority authority = open(keyFile)) {
        authority.newIdentity(Role.OPERATOR, name.name()).save(out);
        String fingerprint = authority.anchor().fingerprint();
        print(
            """
            The authority in %s has the fingerprint %s.
            Put a copy of %s in a safe, and keep it away from the relay's hosts.
            The identity in %s can invite, certify and revoke. Move it to the operator's own computer.\
            """
                .formatted(folder, fingerprint, backedUp(keyFile), out),
            new JsonObject().put("fingerprint", fingerprint).put("operator", out));
      }
      return Exit.DONE;
    }

    private static String backedUp(Path keyFile) throws IOException {
      return AccountKey.isSealed(keyFile)
          ? "%s, and of %s, which alone decrypts it,"
              .formatted(keyFile, AccountKey.ofThisAccount().file())
          : keyFile.toString();
    }
  }

  @Command(name = "create", description = "Make a new authority's keys, and its first operator.")
  static final class Create extends Offline {
    @Option(
        names = "--root-out",
        paramLabel = "FILE",
        description = "Where to put the offline root key. Default: with the operator's identity.")
    @Nullable Path rootOut;

    @Override
    Authority open(Path keyFile) throws IOException {
      Path rootFile = rootOut == null ? out.resolve("root-key") : rootOut;
      RootKey root = RootCommand.keyIn(rootFile);
      // A key that is kept apart is plain, to be handed to a store of secrets.
      Authority created =
          Authority.create(
              folder, keyFile, key == null ? AccountKey.ofThisAccount() : KeyCover.NONE);
      created.nameRoot(root);
      tell(RootCommand.advice(rootFile));
      return created;
    }
  }

  @Command(
      name = "recover",
      description = "Make a new operator when none is left. Stop the authority first.")
  static final class Recover extends Offline {
    @Override
    Authority open(Path keyFile) throws IOException {
      return Authority.open(folder, keyFile, AccountKey.ofThisAccount());
    }
  }

  @Command(
      name = "certify",
      description = "Make the identity of a relay node, witness or operator.")
  static final class Certify extends AuthorityAction {
    @Parameters(index = "0", paramLabel = "ROLE", description = "relay, witness or operator.")
    Role role;

    @Parameters(index = "1", paramLabel = "NAME")
    UserId name;

    @Option(
        names = "--out",
        paramLabel = "FOLDER",
        required = true,
        description = "Where to put it.")
    Path out;

    @Option(
        names = "--scope",
        split = ",",
        paramLabel = "SCOPE",
        description = "What an operator may do: ${COMPLETION-CANDIDATES}. Default: all.")
    List<Scope> scopes = List.of();

    @Override
    int run(AuthorityClient authority) throws IOException {
      if (role != Role.OPERATOR && !scopes.isEmpty()) {
        throw misuse("Only an operator has scopes.");
      }
      if (role == Role.DEVICE) {
        throw misuse("A device makes its own keys. Use 'chainmail authority invite'.");
      }
      prepareForIdentity(out);
      Identity identity = authority.newIdentity(role, name.name(), scopes);
      identity.save(out);
      show("", identity.certificate());
      return Exit.DONE;
    }
  }

  /** Fails before a certificate is issued for keys that could not then be stored. */
  private static void prepareForIdentity(Path folder) throws IOException {
    if (Identity.existsIn(folder)) {
      throw new CommandFailure(folder + " already holds an identity. Choose another folder.");
    }
    Files.createDirectories(folder);
  }
}
