package org.chainmail.device.sending;

import java.util.Optional;
import java.util.random.RandomGenerator;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.protocol.Hash;

/**
 * What this device's uploads held, so that a repeat can be told from another file. Each digest is
 * sealed under its file's key, and so is of no use once the message has been erased.
 */
public record FileDigests(DeviceStore store) {
  private static final String NOTE = "file-digest/";

  public void put(Attachment file, Hash digest, RandomGenerator secrets) {
    noteOf(file).ifPresent(note -> store.putNote(note, file.sealDigest(digest, secrets)));
  }

  /** Empty for a file that this store does not know to have uploaded. */
  public Optional<Hash> of(Attachment file) {
    return noteOf(file).map(store::note).flatMap(file::openDigest);
  }

  boolean mayBeSame(Attachment one, Attachment other) {
    return one.name().equals(other.name())
        && one.size() == other.size()
        && of(one).flatMap(digest -> of(other).map(digest::equals)).orElse(true);
  }

  private static Optional<String> noteOf(Attachment file) {
    return file.chunks().stream().findFirst().map(chunk -> NOTE + chunk);
  }
}
