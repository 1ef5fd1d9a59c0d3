package org.chainmail.device.directory;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.client.Notice;
import org.chainmail.client.people.OwnDevice;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Notices;
import org.chainmail.device.step.Listeners;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;

/** Gives the user a notice of each device that is enrolled in their name after this one. */
public final class NewDevices {
  private static final String NOTE = "own-devices";
  private static final String STILL_ENROLLED =
      "A new device (%s) was enrolled in your name, and can read all of your conversations. If it"
          + " is not yours, revoke it now and tell your security team.";
  private static final String SPARE_KEY =
      "A spare key (%s) was added in your name. Whoever has its phrase or passkey can read all of"
          + " your conversations. If it is not yours, revoke it now and tell your security team.";
  private static final String ALREADY_REVOKED =
      "A device (%s) was enrolled in your name, and has since been revoked. If it was not yours,"
          + " tell your security team.";

  private final Certificate self;
  private final DeviceStore store;
  private final Steps steps;
  private final Listeners listeners;
  private final Set<ByteString> expected = new HashSet<>(0);

  public NewDevices(Certificate self, DeviceStore store, Steps steps, Listeners listeners) {
    this.self = self;
    this.store = store;
    this.steps = steps;
    this.listeners = listeners;
  }

  /** The user's devices, oldest first. The first such list says which came before this one. */
  public void onListed(List<Certificate> devices, List<Revocation> revocations) {
    if (store.note(NOTE) == null) {
      Stream<Hash> older = devices.stream().takeWhile(it -> !it.equals(self)).map(Certificate::id);
      remember(Stream.concat(older, own(revocations)).toList());
    }
    devices.forEach(this::onSeen);
  }

  void onRevoked(List<Revocation> revocations, Predicate<Hash> isInTheList) {
    own(revocations)
        .filter(id -> !isInTheList.test(Revocation.idOfNoDevice(id)))
        .forEach(
            id -> {
              String text = ALREADY_REVOKED.formatted(OwnDevice.fingerprint(id));
              Notices.reword(store, id.toString(), text);
              notice(id, ALREADY_REVOKED);
            });
    listeners.tellNotices();
  }

  private Stream<Hash> own(List<Revocation> revocations) {
    return revocations.stream()
        .filter(it -> it.subject().equals(self.subject()))
        .map(Revocation::certificate);
  }

  /** Any unrevoked device's certificate that has been checked. */
  void onSeen(Certificate device) {
    if (device.subject().equals(self.subject())) {
      boolean ownWork =
          device.isSpareKey() && expected.contains(Protos.bytes(device.claims().encryptionKey()));
      notice(device.id(), ownWork ? "" : device.isSpareKey() ? SPARE_KEY : STILL_ENROLLED);
      listeners.tellNotices();
    }
  }

  /** This device is about to add a spare key with this public key, which will be no news. */
  public void expect(byte[] encryptionKey) {
    expected.add(Protos.bytes(encryptionKey));
  }

  /** With no wording, the device only becomes known. */
  private void notice(Hash device, String wording) {
    List<Hash> known = store.note(NOTE, Decoder::hashes).orElse(null);
    if (known != null && !known.contains(device) && !device.equals(self.id())) {
      remember(Stream.concat(known.stream(), Stream.of(device)).toList());
      if (!wording.isEmpty()) {
        String text = wording.formatted(OwnDevice.fingerprint(device));
        Notices.add(
            store, new Notice(device.toString(), Notice.Kind.NEW_DEVICE, text, steps.wallMillis()));
      }
    }
  }

  private void remember(List<Hash> devices) {
    store.putNote(NOTE, new Encoder().hashes(devices).toBytes());
  }
}
