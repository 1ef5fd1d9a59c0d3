package org.chainmail.device.spare;

import java.util.List;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Notice;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Notices;
import org.chainmail.device.directory.DirectoryLookups;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.step.Listeners;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.UserId;

/** Asks a user whose spare keys have all been retired to make another, until they have. */
public record RetiredKeyNotice(
    UserId user,
    Steps steps,
    DeviceStore store,
    Listeners listeners,
    DirectoryLookups directory,
    Revocations revocations) {
  public static final String ID = "spare-keys-retired";

  private static final String TEXT =
      "Your recovery phrase or passkey has been retired, since someone else may have it, and opens no new messages. Keep it for the earlier ones, and make a new one, or new messages may stay locked if you lose this device.";

  /** How many of the user's certificates had been revoked when their keys were last looked up. */
  private static final String NOTE = "spare-keys-checked";

  /** A key is retired only with a revocation, so most users' are never looked up. */
  void onNoneListed() {
    long revoked = revocations.since(0).stream().filter(it -> it.subject().equals(user)).count();
    boolean isNews =
        store
            .note(NOTE, Decoder::u64)
            .map(checked -> checked != revoked)
            .orElseGet(() -> revoked > 0 || !revocations.hasAllOf(List.of(user)));
    if (isNews) {
      directory.lookUpSpareKeys(
          user,
          keys -> {
            store.putNote(NOTE, new Encoder().u64(revoked).toBytes());
            // One that has been added meanwhile is among them, and is not revoked.
            if (!keys.isEmpty() && keys.stream().allMatch(it -> revocations.isRevoked(it.id()))) {
              listeners.notice(new Notice(ID, Notice.Kind.SPARE_KEY, TEXT, steps.wallMillis()));
            }
          });
    }
  }

  void onNewKeyListed() {
    if (Notices.in(store).stream().anyMatch(it -> it.id().equals(ID))) {
      Notices.dismiss(store, ID);
      listeners.tell(DeviceListener::onPeopleChanged);
    }
  }
}
