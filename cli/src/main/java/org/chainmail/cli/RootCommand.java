package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.SigningKey;
import org.chainmail.wire.authority.Revoke;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "root",
    description = {
      "Show the offline root key, or give the hospital one.",
      "Servers and devices keep the first that they see, for good."
    })
final class RootCommand extends AuthorityAction {
  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "Where to put a new key. If the file exists, its key is named or checked.")
  @Nullable Path file;

  @Override
  int run(AuthorityClient authority) throws IOException {
    if (file != null) {
      name(file, authority);
    }
    List<RootKey> roots = rootsOf(authority);
    if (roots.size() > 1) {
      throw new CommandFailure(
          "The authority has named several root keys, %s, and each server and device keeps the first that it saw. Unless you made them all, its key or an operator's is stolen."
              .formatted(roots));
    }
    print(
        roots.isEmpty()
            ? "There is no root key. Make one with 'chainmail authority root FILE'."
            : "The root key is " + roots.getFirst() + ".",
        new JsonObject().put("root", roots.isEmpty() ? null : roots.getFirst().toString()));
    return Exit.DONE;
  }

  /** The file comes first, so that a root whose key is lost is never named. Safe to repeat. */
  private void name(Path keyFile, AuthorityClient authority) throws IOException {
    List<RootKey> before = rootsOf(authority);
    if (!before.isEmpty() && !(Files.exists(keyFile) && before.contains(keyIn(keyFile)))) {
      throw new CommandFailure(
          "The root key is %s, which %s does not hold. It cannot be replaced."
              .formatted(before.getFirst(), keyFile));
    }
    // Any release's authority lists an id on an operator's word.
    authority.revoke(
        RootKey.SUBJECT, Revoke.newBuilder().setUnlisted(Protos.bytes(keyIn(keyFile).key())));
    tell(advice(keyFile));
  }

  static String advice(Path keyFile) {
    return "Move the root key " + keyFile + " to a safe, and leave no copy on any computer.";
  }

  /** Makes the file if there is none. */
  static RootKey keyIn(Path file) throws IOException {
    if (!Files.exists(file)) {
      byte[] seed = SigningKey.generate(Ed25519.fastest()).seed();
      PrivateFiles.writeUnlessPresent(
          file, new Encoder().version().name(RootKey.SUBJECT.name()).raw(seed).toBytes());
    }
    return RootKey.of(secretIn(file));
  }

  static SigningKey secretIn(Path file) throws IOException {
    return PrivateFiles.read(
        file,
        "root key",
        in -> {
          if (!in.name().equals(RootKey.SUBJECT.name())) {
            throw in.malformed("is some other key");
          }
          return new SigningKey(Ed25519.fastest(), in.raw(Ed25519.KEY_BYTES));
        });
  }

  private static List<RootKey> rootsOf(AuthorityClient authority) throws IOException {
    return authority.certificateIds(RootKey.SUBJECT).stream().map(RootKey::new).toList();
  }
}
