package org.chainmail.consensus.backup;

import java.io.IOException;

/** The bucket answered, and an object of the backup is missing or damaged. */
public final class BadObject extends IOException {
  private static final long serialVersionUID = 1;

  BadObject(String message) {
    super(message);
  }
}
