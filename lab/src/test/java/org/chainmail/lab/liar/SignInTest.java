package org.chainmail.lab.liar;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import org.chainmail.authority.AuthorityConfig;
import org.chainmail.authority.AuthorityServer;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.FrontDoor;
import org.chainmail.client.Status;
import org.chainmail.client.crypto.RecoveryPhrase;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shared PC remembers nothing, and here has no witness: only its user's heads protect it. */
class SignInTest extends Story {
  private final SpareKey key = RecoveryPhrase.generate(new SecureRandom()).key();
  private AuthorityServer authority;
  private DirectoryMirror copy;
  private Branch beforeTheOrder;

  @BeforeEach
  void carolSeesAnOrderAtOnePcAndSignsOut() throws IOException {
    authority =
        AuthorityServer.start(
            hospital.authority(),
            AuthorityConfig.local(hospital.credentialsOf(alice).relays(), List.of()));
    copy = hospital.copyDirectoryFrom(authority.address());
    hospital
        .authority()
        .certify(
            List.of(
                new Certificate.Claims(
                    Role.DEVICE,
                    new UserId("carol"),
                    "carol",
                    Certificate.noSigningKey(),
                    key.publicKey())));
    relay.tamper(new UserId("carol"), this::namingTheAuthority);
    saved(in(alice).add(new UserId("carol")));
    beforeTheOrder = relay.trunk(ward);
    say(alice, "stop dose");
    try (Device first = signIn()) {
      awaitTexts(first, "stop dose");
    }
  }

  @AfterEach
  void stopAuthority() {
    copy.close();
    authority.close();
  }

  @Test
  void theNextPcIsToldThatTheRelayHoldsTheOrderBack() throws IOException {
    relay.show(beforeTheOrder, new UserId("carol"));

    for (int signIns = 0; signIns < 2; signIns++) {
      try (Device next = signIn()) {
        awaitTexts(next, "good morning");
        awaitState(Status.State.BEHIND, next);
      }
    }
  }

  @Test
  void theNextPcProvesThatItIsShownAnotherHistory() throws IOException {
    bob.close();
    alice.suspend();
    relay.show(beforeTheOrder);
    saved(
        in(hospital.device(withoutWitness(hospital.credentialsOf(bob)), it -> it))
            .send("give dose"));

    try (Device next = signIn()) {
      awaitEvidence(next);
    }
  }

  private static Credentials withoutWitness(Credentials own) {
    return new Credentials(own.signer(), own.wrappingKey(), own.anchor(), own.relays(), List.of());
  }

  private Device signIn() throws IOException {
    String invitation;
    try (AuthorityClient operator =
        AuthorityClient.connect(
            hospital.authority().newIdentity(Role.OPERATOR, "olga"),
            List.of(authority.address()))) {
      invitation = operator.inviteOwner(new UserId("carol"), "", Duration.ofHours(1)).toText();
    }
    return new FrontDoor(hospital.authority().anchor(), List.of(authority.address()))
        .atSharedPc(key, invitation)
        .open();
  }

  private RelayFrame namingTheAuthority(RelayFrame frame) {
    return frame.hasWelcome()
        ? frame.toBuilder()
            .setWelcome(frame.getWelcome().toBuilder().addAuthority(authority.address().toString()))
            .build()
        : frame;
  }
}
