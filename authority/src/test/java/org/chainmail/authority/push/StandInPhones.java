package org.chainmail.authority.push;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.zerodeplibs.webpush.key.PublicKeySources;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.interfaces.ECPublicKey;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.chainmail.authority.notes.FolderNotebook;
import org.chainmail.authority.web.WebTrust;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.authority.KeptSubscription;
import org.chainmail.wire.authority.PushSubscription;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.waking.Phones;

/** Phones that every message may wake, in a directory of their own. */
final class StandInPhones {
  final DirectoryState directory = new DirectoryState();
  private final Map<Hash, PushSubscription> subscriptions = new ConcurrentHashMap<>();
  private final StandInService service;
  private final ByteString key;

  StandInPhones(StandInService service) throws GeneralSecurityException {
    this.service = service;
    KeyPairGenerator keys = KeyPairGenerator.getInstance("EC");
    keys.initialize(256);
    key =
        Protos.bytes(
            PublicKeySources.ofECPublicKey((ECPublicKey) keys.generateKeyPair().getPublic())
                .extractBytesInUncompressedForm());
  }

  /** Gives its tag. */
  long add(String user) {
    Hash device = Hash.digest(user.getBytes(UTF_8));
    subscriptions.put(
        device,
        PushSubscription.newBuilder()
            .setEndpoint(service.origin() + "/" + user)
            .setP256Dh(key)
            .setAuth(Protos.bytes(new byte[16]))
            .setEveryMessage(true)
            .build());
    directory
        .phones()
        .apply(KeptSubscription.newBuilder().setDevice(Protos.bytes(device)).setUser(user).build());
    return Phones.tagOf(device);
  }

  Ringer ringer(Path folder, Duration rest) throws IOException {
    return ringer(folder, rest, Optional.empty());
  }

  Ringer ringer(Path folder, Duration rest, Optional<OwedPushes> owed) throws IOException {
    PushSetup setup =
        new PushSetup(
            new PushServices(List.of(service.origin()), Optional.empty()),
            Optional.empty(),
            ByteString.EMPTY,
            () -> directory,
            device -> Optional.ofNullable(subscriptions.get(device)),
            new FolderNotebook(folder));
    Vapid vapid = new Vapid("mailto:it@example.org", new byte[] {1}, InstantSource.system());
    return new Ringer(
        setup,
        new PushSender(vapid, WebTrust.withAlso(List.of(service.rootFile))),
        PushKind.ORDINARY,
        rest,
        owed);
  }
}
