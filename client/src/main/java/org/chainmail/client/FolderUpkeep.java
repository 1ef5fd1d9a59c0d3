package org.chainmail.client;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import org.chainmail.client.primitives.Aead;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.client.sqlite.Rebuild;
import org.chainmail.client.sqlite.Recipher;
import org.chainmail.client.store.StoreFailure;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes to a device's folder as a whole. Each is finished at the next opening if cut short. */
record FolderUpkeep(Path home) {
  static final String KEYS = "keys";
  static final String STORE = "device.db";

  private static final Logger LOG = LoggerFactory.getLogger(FolderUpkeep.class);

  /** While the data key is being replaced: the old one, encrypted under the new. */
  private static final String OLD_DATA_KEY = "keys.replacing";

  private static final byte[] CONTEXT = OLD_DATA_KEY.getBytes(StandardCharsets.US_ASCII);

  /** Whoever kept the key file as it was cannot read what the store holds afterwards. */
  KeyFile changePassphrase(@Nullable String current, @Nullable String next) throws IOException {
    return FolderLock.holding(
        home,
        () -> {
          KeyFile old = KeyFile.read(home.resolve(KEYS), current);
          mendStore(old);
          KeyFile changed = old.withNewDataKey();
          byte[] box = Aead.seal(changed.dataKey(), CONTEXT, old.dataKey(), Entropy.SOURCE);
          PrivateFiles.write(
              home.resolve(OLD_DATA_KEY), new Encoder().version().blob(box).toBytes());
          changed.write(home.resolve(KEYS), next);
          try {
            mendStore(changed);
          } catch (StoreFailure e) {
            throw new ChainmailException(
                "the passphrase is changed, but the store will only be encrypted afresh when it is next opened: "
                    + e.getMessage(),
                e);
          }
          return changed;
        });
  }

  /** Reads the keys, and first does whatever the folder needs. */
  KeyFile prepare(@Nullable String passphrase) throws IOException {
    Path file = home.resolve(KEYS);
    if (!KeyFile.isPlain(file)
        && !Files.exists(home.resolve(OLD_DATA_KEY))
        && !Rebuild.isNeeded(home.resolve(STORE))) {
      return KeyFile.read(file, passphrase);
    }
    return FolderLock.holding(
        home,
        () -> {
          KeyFile keys = KeyFile.read(file, passphrase);
          if (KeyFile.isPlain(file)) {
            encrypt(keys, file);
          }
          mendStore(keys);
          return keys;
        });
  }

  /** A device that ran before must still run where its account can keep no key. */
  private static void encrypt(KeyFile keys, Path file) {
    try {
      keys.write(file, null);
    } catch (IOException e) {
      LOG.warn("{} stays unencrypted: {}", file, e.getMessage());
    }
  }

  private void mendStore(KeyFile keys) throws IOException {
    Path store = home.resolve(STORE);
    Path replacing = home.resolve(OLD_DATA_KEY);
    // It does not open if the change was cut short before the new key was stored.
    Optional<byte[]> oldKey =
        Files.exists(replacing)
            ? Aead.open(
                keys.dataKey(), CONTEXT, PrivateFiles.read(replacing, "data key", Decoder::blob))
            : Optional.empty();
    if (Rebuild.isNeeded(store)) {
      Rebuild.run(store, oldKey.orElse(keys.dataKey()), Instant.now());
    }
    if (oldKey.isPresent() && Files.exists(store)) {
      Recipher.run(store, oldKey.get(), keys.dataKey());
    }
    Files.deleteIfExists(replacing);
  }
}
