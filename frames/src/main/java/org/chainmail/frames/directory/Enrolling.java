package org.chainmail.frames.directory;

import java.util.Arrays;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Trust;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Enrolled;
import org.chainmail.wire.authority.Redeem;

/**
 * A new device's side of enrolment, with no I/O: what to ask the authority as a guest, and whether
 * to believe its answer. Asking again with the same keys gives the same certificate, so store the
 * private keys first: a lost reply then costs no invitation.
 *
 * @param label what the device is called in the list of its user's devices
 */
public record Enrolling(byte[] signingKey, byte[] encryptionKey, String label) {
  /** Takes an invitation's whole text, or its {@linkplain Invitation#code code}. */
  public AuthorityRequest.Builder redeem(String invitation) {
    return AuthorityRequest.newBuilder().setRedeem(keys().setInvitation(invitation));
  }

  /**
   * For a device that a restored directory has lost. It keeps its certificate, and all it holds.
   */
  public static AuthorityRequest.Builder again(Certificate own, String invitation, String label) {
    return AuthorityRequest.newBuilder()
        .setRedeem(
            Redeem.newBuilder()
                .setCertificate(Protos.bytes(own.encode()))
                .setInvitation(invitation)
                .setLabel(label));
  }

  /**
   * The device's certificate.
   *
   * @throws MalformedException unless the authority certified these very keys
   */
  public Certificate accept(Enrolled reply, Trust trust) {
    Certificate certificate = Certificate.decode(reply.getCertificate().toByteArray());
    if (!trust.certifies(certificate, Role.DEVICE)
        || !Arrays.equals(certificate.claims().signingKey(), signingKey)
        || !Arrays.equals(certificate.claims().encryptionKey(), encryptionKey)) {
      throw new MalformedException("the authority sent a certificate that is not this device's");
    }
    return certificate;
  }

  private Redeem.Builder keys() {
    return Redeem.newBuilder()
        .setLabel(label)
        .setSigningKey(Protos.bytes(signingKey))
        .setEncryptionKey(Protos.bytes(encryptionKey));
  }
}
