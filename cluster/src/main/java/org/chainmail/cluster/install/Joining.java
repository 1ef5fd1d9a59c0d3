package org.chainmail.cluster.install;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.Server.Kind;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.crypto.Primitives;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.PrivateFiles;
import org.chainmail.wire.identity.TlsCredentials;
import org.chainmail.wire.identity.TlsKeys;

/** A host's side of a join: it makes its keys, waits for the operator, and stores the answer. */
public final class Joining {
  /** Kept beside the settings. It holds the new signing key until the join is done. */
  private record Progress(Hash hospital, String name, Hash token, Optional<Hash> seed) {
    boolean isOfTheServerIn(JoinToken given) {
      return hospital.equals(given.hospital()) && name.equals(given.name());
    }
  }

  private final JoinToken token;
  private final Installation here;
  private final InstantSource clock;
  private final Consumer<String> tell;
  private final KeyPair tls = TlsKeys.generate();
  private final byte[] sealingSecret = JoinToken.randomSecret();
  private final CompletableFuture<Void> stored = new CompletableFuture<>();

  public Joining(JoinToken token, Installation here, InstantSource clock, Consumer<String> tell) {
    this.token = token;
    this.here = here;
    this.clock = clock;
    this.tell = tell;
  }

  /** Safe to repeat. Once this token has joined here it changes nothing, even after its expiry. */
  public void complete() throws IOException, InterruptedException {
    Optional<Progress> earlier = progress();
    if (earlier.filter(it -> it.seed.isEmpty() && it.token.equals(token.id())).isPresent()) {
      return;
    }
    refuseAnotherServersPlace(earlier);
    Duration left = Duration.between(clock.instant(), token.expiry());
    if (!left.isPositive()) {
      throw expired();
    }
    here.prepare();
    // The listener is closed first, and its port is free once the thread that accepts has ended.
    try (ExecutorService acceptor = Executors.newSingleThreadExecutor();
        ServerSocket listener = listen()) {
      Hash seed =
          earlier
              .filter(it -> it.isOfTheServerIn(token))
              .flatMap(Progress::seed)
              .orElseGet(() -> Hash.of(JoinToken.randomSecret()));
      record(Optional.of(seed));
      SigningKey key = new SigningKey(Ed25519.fastest(), seed.bytes());
      acceptor.execute(() -> accept(listener, key));
      // Only the operator's folder knows that a token is used, and 'apply' then dials nobody.
      tell.accept(
          """
          %1$s is waiting on port %2$d for the operator's 'chainmail cluster apply'.
          If this token has already joined a host, get another from 'chainmail cluster apply --rejoin %1$s'."""
              .formatted(token.name(), token.port()));
      stored.get(left.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw expired();
    } catch (ExecutionException e) {
      throw new IOException("The join failed, and can be repeated: " + e.getCause(), e);
    }
  }

  private ClusterException expired() {
    return new ClusterException(
        "The token expired at %s. Run 'chainmail cluster apply' again for a new one."
            .formatted(token.expiry()));
  }

  private void refuseAnotherServersPlace(Optional<Progress> earlier) throws IOException {
    ServerSettings.Folders folders = here.folders();
    boolean isAuthority = token.kind() == Kind.AUTHORITY;
    Path directory = folders.data().resolve(DirectoryLog.FILE_NAME);
    if (!(isAuthority ? Files.exists(directory) : Identity.existsIn(folders.identity()))) {
      return;
    }
    // A host that was set up by hand has no record of a join.
    Optional<Progress> held = earlier;
    if (!isAuthority && earlier.isEmpty()) {
      Identity identity = Identity.load(folders.identity());
      held =
          Optional.of(
              new Progress(identity.anchor().id(), identity.name(), Hash.ZERO, Optional.empty()));
    }
    if (held.filter(it -> it.isOfTheServerIn(token)).isEmpty()) {
      throw new ClusterException(
          "This host holds another server, or one of another cluster. To use it as %s, first move away %s."
              .formatted(
                  token.name(),
                  isAuthority ? folders.data() : folders.identity() + " and " + folders.data()));
    }
    if (held.get().seed.isEmpty() && !token.replaces()) {
      throw new ClusterException(
          "%1$s has joined here already. For new keys, get a token from 'chainmail cluster apply --rejoin %1$s'."
              .formatted(token.name()));
    }
  }

  private ServerSocket listen() throws IOException {
    ServerSocket listener = new ServerSocket();
    try {
      listener.bind(new InetSocketAddress(token.listen(), token.port()));
      return listener;
    } catch (IOException e) {
      listener.close();
      throw new IOException(
          "cannot listen on port %d of %s: %s. If a server runs there, stop it first"
              .formatted(token.port(), token.listen(), e.getMessage()),
          e);
    }
  }

  private void accept(ServerSocket listener, SigningKey key) {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.ofVirtual().start(() -> serve(socket, key));
      }
    } catch (IOException e) {
      stored.completeExceptionally(e);
    }
  }

  private void serve(Socket socket, SigningKey key) {
    Offer offer =
        new Offer(
            key.publicKey(),
            tls.getPublic().getEncoded(),
            Primitives.x25519PublicKey(sealingSecret));
    try (JoinLine line = new JoinLine(socket)) {
      if (!line.isGreetedFor(token)) {
        line.send(new byte[0]);
        return;
      }
      line.send(offer.encode(token, key));
      take(Grant.open(line.receive(JoinLine.GRANT_BYTES), offer, sealingSecret, token), key, line);
    } catch (MalformedException e) {
      tell.accept(
          "Refused an answer from %s: %s.".formatted(socket.getInetAddress(), e.getMessage()));
    } catch (IOException _) {
      // Someone else dialled the port, or the operator will dial again.
    }
  }

  private synchronized void take(Grant grant, SigningKey key, JoinLine line) throws IOException {
    if (stored.isDone()) {
      return;
    }
    try {
      store(grant, key);
    } catch (IOException | InterruptedException | RuntimeException e) {
      stored.completeExceptionally(e);
      return;
    }
    try {
      line.send(new byte[0]);
    } finally {
      stored.complete(null);
    }
  }

  private void store(Grant grant, SigningKey key) throws IOException, InterruptedException {
    ServerSettings.Folders folders = here.folders();
    switch (grant.credentials()) {
      case Grant.Certified(var certificate, var tlsCertificate) -> {
        if (Files.exists(folders.identity())) {
          MoreFiles.deleteRecursively(folders.identity(), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        TlsCredentials credentials = new TlsCredentials(tls.getPrivate(), tlsCertificate);
        new Identity(new Signer(certificate, key), grant.anchor(), credentials)
            .save(folders.identity());
        here.handOver(folders.identity());
      }
      case Grant.AuthorityKey(var authorityKey, var directory) -> {
        here.keepAuthorityKey(authorityKey);
        PrivateFiles.createFolder(folders.data());
        if (directory.isPresent()) {
          PrivateFiles.writeUnlessPresent(
              folders.data().resolve(DirectoryLog.FILE_NAME), directory.get());
        }
        here.handOver(folders.data());
      }
    }
    String settings = folders.around(token.kind(), grant.settings());
    PrivateFiles.write(here.settingsFile(), settings.getBytes(StandardCharsets.UTF_8));
    Files.setPosixFilePermissions(
        here.settingsFile(), PosixFilePermissions.fromString("rw-r--r--"));
    record(Optional.empty());
  }

  private Path progressFile() {
    return here.settingsFile().resolveSibling(Host.wordFor(token.kind()) + ".join");
  }

  private Optional<Progress> progress() throws IOException {
    return Files.exists(progressFile())
        ? Optional.of(
            PrivateFiles.read(
                progressFile(),
                "record of a join",
                in -> new Progress(in.hash(), in.name(), in.hash(), in.optional(it -> it.hash()))))
        : Optional.empty();
  }

  private void record(Optional<Hash> seed) throws IOException {
    Encoder out = new Encoder().version().hash(token.hospital()).name(token.name());
    out.hash(token.id()).optional(seed, (it, o) -> o.hash(it));
    PrivateFiles.write(progressFile(), out.toBytes());
  }
}
