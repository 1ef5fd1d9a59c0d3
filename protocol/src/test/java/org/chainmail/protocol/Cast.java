package org.chainmail.protocol;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/** An authority and those it certifies. All keys follow from names, so every run is the same. */
final class Cast {
  static final SigningKey AUTHORITY = key("authority");
  static final Trust TRUST = new Trust(AUTHORITY.publicKey(), Ed25519.portable());

  static final Signer ALICE = device("alice", "phone");
  static final Signer BOB = device("bob", "phone");
  static final Signer BOB_LAPTOP = device("bob", "laptop");
  static final Signer CAROL = device("carol", "phone");
  static final Signer DAVE = device("dave", "phone");
  static final Signer NODE = certify(Role.RELAY, "n1", key("n1"), AUTHORITY);

  private Cast() {}

  static Hash hash(String text) {
    return Hash.digest(text.getBytes(StandardCharsets.UTF_8));
  }

  static SigningKey key(String name) {
    return new SigningKey(Ed25519.portable(), hash(name).bytes());
  }

  static Signer device(String user, String which) {
    return certify(Role.DEVICE, user, key(user + " " + which), AUTHORITY);
  }

  static Signer certify(Role role, String name, SigningKey key, SigningKey authority) {
    byte[] encryptionKey = role == Role.DEVICE ? Hash.digest(key.seed()).bytes() : new byte[0];
    Certificate.Claims claims =
        new Certificate.Claims(role, new UserId(name), name, key.publicKey(), encryptionKey);
    return new Signer(Certificate.issue(claims, authority), key);
  }

  static Certificate spareKeyOf(Signer device) {
    Certificate.Claims own = device.certificate().claims();
    return Certificate.issue(
        new Certificate.Claims(
            Role.DEVICE,
            own.subject(),
            own.displayName(),
            Certificate.noSigningKey(),
            hash("spare key").bytes()),
        AUTHORITY);
  }

  static Signer signedIn(Signer device, long number, SigningKey authority) {
    SigningKey key = key("sign-in " + number);
    return new Signer(
        spareKeyOf(device).signedIn(new SignIn(number, number + 1, key.publicKey()), authority),
        key);
  }

  static UserId user(Signer device) {
    return device.certificate().subject();
  }

  static Control.Seat admin(Signer device) {
    return new Control.Seat(user(device), true);
  }

  static Control.Seat member(Signer device) {
    return new Control.Seat(user(device), false);
  }

  static Control add(Signer device) {
    return new Control.Members(List.of(), List.of(member(device)));
  }

  static Control remove(Signer device) {
    return new Control.Members(List.of(user(device)), List.of());
  }

  static Control.Revoke revoke(Signer device) {
    return new Control.Revoke(
        Revocation.issue(device.certificate().id(), user(device), AUTHORITY),
        Optional.of(new Control.Cutoff(0, 0, 0)));
  }

  static Control epoch(String name, long closings) {
    return new Control.Epoch(hash(name), closings, new byte[0]);
  }
}
