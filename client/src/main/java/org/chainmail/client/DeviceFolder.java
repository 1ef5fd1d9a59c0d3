package org.chainmail.client;

import static org.chainmail.client.FolderUpkeep.KEYS;
import static org.chainmail.client.FolderUpkeep.STORE;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.client.primitives.Aead;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.client.sqlite.SqliteStore;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.StoreFailure;
import org.chainmail.frames.directory.Enrolling;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.wire.directory.AuthorityCall;
import org.chainmail.wire.directory.Enrolment;
import org.chainmail.wire.identity.PrivateFiles;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * A device's folder, which only its owner can read: {@code keys}, and the store {@code device.db}.
 * These calls block, and throw {@link ChainmailException} with a message for the user.
 */
public final class DeviceFolder {
  public static final int SHORTEST_PASSPHRASE = 8;

  private static final String DRAFT_KEYS = "keys.enrolling";

  private DeviceFolder() {}

  public static boolean isEnrolled(Path home) {
    return Files.exists(home.resolve(KEYS));
  }

  public static boolean isLocked(Path home) {
    return inFolder(() -> isEnrolled(home) && KeyFile.isLocked(home.resolve(KEYS)));
  }

  /** Makes keys and has the authority certify them. If that fails midway, it can be repeated. */
  public static Certificate enrol(Path home, String invitation) {
    return enrol(home, invitation, "");
  }

  /** The label is what the device is called in the list of its user's devices. */
  public static Certificate enrol(Path home, String invitation, String label) {
    Invitation parsed = Invitation.parse(invitation);
    return inFolder(
        () -> {
          requireVacant(home);
          byte[][] secrets = draftKeys(home.resolve(DRAFT_KEYS));
          byte[] signingKey = new SigningKey(Ed25519.portable(), secrets[0]).publicKey();
          Enrolment enrolment =
              redeem(parsed, signingKey, new WrappingKey(secrets[1]).publicKey(), label);
          write(home, secrets[0], secrets[1], enrolment);
          Files.delete(home.resolve(DRAFT_KEYS));
          return enrolment.certificate();
        });
  }

  /** Has a device listed again that a restored directory has lost. It keeps all that it holds. */
  public static Certificate enrolAgain(
      Path home, @Nullable String passphrase, String invitation, String label) {
    Invitation parsed = Invitation.parse(invitation);
    Enrolment own = inFolder(() -> upkeep(home).prepare(passphrase)).enrolment();
    try {
      var _ =
          AuthorityCall.ask(
              own.anchor(),
              parsed.terms().authority(),
              null,
              Enrolling.again(own.certificate(), invitation, label));
    } catch (IOException e) {
      throw new ChainmailException("the device was not enrolled again: " + e.getMessage(), e);
    }
    return own.certificate();
  }

  /** For a device that was certified some other way. */
  public static void create(Path home, Credentials credentials) {
    Signer signer = credentials.signer();
    Enrolment enrolment =
        new Enrolment(
            signer.certificate(),
            credentials.anchor(),
            credentials.relays(),
            credentials.witnesses());
    inFolder(
        () -> {
          requireVacant(home);
          write(home, signer.key().seed(), credentials.wrappingKey().secret(), enrolment);
          return home;
        });
  }

  /**
   * Locks, relocks or (with null) unlocks the folder, and encrypts the store under a new key.
   * Processes that have it open carry on.
   */
  public static void setPassphrase(Path home, @Nullable String current, @Nullable String next) {
    if (next != null && next.strip().codePoints().count() < SHORTEST_PASSPHRASE) {
      throw new ChainmailException(
          "a passphrase needs %d characters or more, so nothing was changed"
              .formatted(SHORTEST_PASSPHRASE));
    }
    inFolder(() -> upkeep(home).changePassphrase(current, next));
  }

  record Opened(Credentials credentials, DeviceStore store) {}

  static Opened open(Path home, @Nullable String passphrase) {
    return inFolder(
        () -> {
          try {
            return open(home, upkeep(home).prepare(passphrase));
          } catch (StoreFailure e) {
            if (e.kind() != StoreFailure.Kind.DAMAGED) {
              throw e;
            }
            return open(home, upkeep(home).prepare(passphrase)); // Which now rebuilds it.
          }
        });
  }

  private static Opened open(Path home, KeyFile keys) throws IOException {
    // Each of these loads a native library, which is most of a command's start-up.
    CompletableFuture<Credentials> credentials = CompletableFuture.supplyAsync(keys::credentials);
    DeviceStore store = new SqliteStore(home.resolve(STORE), keys.dataKey());
    return new Opened(credentials.join(), store);
  }

  private static FolderUpkeep upkeep(Path home) {
    if (!isEnrolled(home)) {
      throw new ChainmailException("there is no enrolled device in " + home);
    }
    return new FolderUpkeep(home);
  }

  private static void requireVacant(Path home) throws IOException {
    if (isEnrolled(home) || Files.exists(home.resolve(STORE))) {
      throw new ChainmailException(home + " already holds a device");
    }
    PrivateFiles.createFolder(home);
  }

  /** Stored before they are used, so that a lost reply does not cost the invitation. */
  private static byte[][] draftKeys(Path file) throws IOException {
    AccountKey cover = AccountKey.ofThisAccount();
    if (!Files.exists(file)) {
      byte[] secrets = Entropy.bytes(Ed25519.KEY_BYTES + WrappingKey.BYTES);
      PrivateFiles.write(file, cover.seal(new Encoder().version().raw(secrets).toBytes()));
    }
    return PrivateFiles.read(
        file,
        "key file",
        cover,
        in -> new byte[][] {in.raw(Ed25519.KEY_BYTES), in.raw(WrappingKey.BYTES)});
  }

  private static Enrolment redeem(
      Invitation invitation, byte[] signingKey, byte[] encryptionKey, String label) {
    EventLoopGroup group = Transport.newGroup("enrol", 1);
    try {
      return Enrolment.redeem(invitation, signingKey, encryptionKey, label, group, Route.DIRECT)
          .join();
    } catch (CompletionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new ChainmailException("the device was not enrolled: " + cause.getMessage(), cause);
    } finally {
      Transport.shutDown(group);
    }
  }

  private static void write(Path home, byte[] seed, byte[] wrappingSecret, Enrolment enrolment)
      throws IOException {
    new KeyFile(seed, wrappingSecret, Entropy.bytes(Aead.KEY_BYTES), enrolment)
        .write(home.resolve(KEYS), null);
  }

  private static <T> T inFolder(FolderLock.Work<T> work) {
    try {
      return work.run();
    } catch (FileSystemException e) {
      throw new ChainmailException(
          "cannot use " + e.getMessage() + " (" + e.getClass().getSimpleName() + ")", e);
    } catch (IOException e) {
      throw new ChainmailException(String.valueOf(e.getMessage()), e);
    }
  }
}
