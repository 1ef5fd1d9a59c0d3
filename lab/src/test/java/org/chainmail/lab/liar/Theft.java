package org.chainmail.lab.liar;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/** A device that is stolen and revoked, and whose relay goes on taking what it signs. */
public final class Theft {
  private final LyingRelay relay;
  private final ConversationId ward;
  private final Forger thief;
  private final EpochKey key;

  /** Returns once the colleague's device knows of the revocation. */
  public Theft(
      CompromisedHospital hospital,
      Credentials keys,
      Device stolen,
      ConversationId ward,
      Device colleague)
      throws IOException {
    this.relay = hospital.relay();
    this.ward = ward;
    this.thief = new Forger(keys);
    this.key = stolen.conversation(ward).keys().join().getFirst();
    Certificate certificate = stolen.certificate();
    stolen.suspend();
    hospital.authority().revoke(stolen.user(), certificate.id());
    await()
        .atMost(CompromisedHospital.PATIENCE)
        .until(() -> colleague.audit().join().revoked().test(certificate.id()));
  }

  /** In one step, since the first of them has the colleague cut the device off. */
  public void sayAndAdmit(String text, UserId accomplice) {
    relay.extend(
        ward, trunk -> thief.post(thief.say(trunk, key, text), Forger.seating(accomplice, false)));
  }
}
