package org.chainmail.wire.identity;

import java.io.IOException;
import java.nio.file.Path;

/** What protects a key file on disk. It is handed in, as servers hold no code that decrypts. */
public interface KeyCover {
  KeyCover NONE =
      new KeyCover() {
        @Override
        public byte[] seal(byte[] secret) {
          return secret;
        }

        @Override
        public byte[] unseal(byte[] stored, Path from) {
          return stored;
        }
      };

  byte[] seal(byte[] secret) throws IOException;

  /** The content of a file that was never sealed comes back as it is. */
  byte[] unseal(byte[] stored, Path from) throws IOException;
}
