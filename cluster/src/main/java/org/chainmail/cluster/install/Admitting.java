package org.chainmail.cluster.install;

import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.chainmail.cluster.Server.Kind;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.identity.KeyCover;
import org.chainmail.wire.identity.TlsKeys;

/**
 * The operator's side of a join. A node or witness is certified as the operator's own act, so the
 * authority needs to know nothing of tokens, and never gives its key out.
 *
 * @param authorityKey needed only for a host of the authority
 */
public record Admitting(ClusterFile cluster, Identity operator, Tokens tokens, Path authorityKey) {
  /** The authority's first directory, which the operator keeps until the cluster is created. */
  public static Path foundingFolder(ClusterFile cluster) {
    return cluster.identity().resolve("founding");
  }

  /**
   * One attempt. The authority may be absent only for one of its own hosts.
   *
   * @return why the host has not joined, or empty once it has
   */
  public Optional<String> attempt(Host host, JoinToken token, Optional<AuthorityClient> authority) {
    try (JoinLine line = new JoinLine(new Socket())) {
      byte[] offered;
      try {
        offered = line.greet(host.address(), token);
      } catch (ConnectException _) {
        return Optional.of("");
      } catch (UnknownHostException _) {
        return Optional.of("there is no host " + host.host());
      } catch (IOException _) {
        return Optional.of("no 'join' answers at " + host.address());
      }
      if (offered.length == 0) {
        return Optional.of("the 'join' at %s has another token".formatted(host.address()));
      }
      Offer offer = Offer.decode(offered, token);
      if (!tokens.claim(host, offer.signingKey())) {
        return Optional.of("its token was used by another host. Give --rejoin " + host.name());
      }
      Grant.Credentials credentials =
          host.kind() == Kind.AUTHORITY
              ? key()
              : certify(host, token, offer, authority.orElseThrow());
      Grant grant = new Grant(ServerSettings.of(cluster, host), operator.anchor(), credentials);
      line.send(grant.seal(offer, token, operator.signer().key()));
      var _ = line.receive(0);
      tokens.close(host);
      return Optional.empty();
    } catch (IOException | MalformedException e) {
      return Optional.of(e.getMessage() == null ? "its 'join' broke off" : e.getMessage());
    }
  }

  /** Fails unless the file holds this hospital's present key. */
  public Issuer loadAuthorityKey() throws IOException {
    if (!Files.exists(authorityKey)) {
      throw new IOException(
          "a host of the authority needs %s. Fetch it from the safe, and name its folder with --safe"
              .formatted(authorityKey));
    }
    Issuer issuer = Issuer.load(authorityKey, KeyCover.NONE);
    if (!issuer.anchor().equals(operator.anchor())
        || issuer.anchor().keys().newestSerial() < operator.anchor().keys().newestSerial()) {
      throw new IOException(authorityKey + " is another cluster's key, or has been replaced");
    }
    return issuer;
  }

  private Grant.Credentials key() throws IOException {
    Path first = foundingFolder(cluster).resolve(DirectoryLog.FILE_NAME);
    return new Grant.AuthorityKey(
        loadAuthorityKey().encode(),
        Files.exists(first) ? Optional.of(Files.readAllBytes(first)) : Optional.empty());
  }

  private static Grant.Credentials certify(
      Host host, JoinToken token, Offer offer, AuthorityClient authority) throws IOException {
    Role role = host.kind() == Kind.NODE ? Role.RELAY : Role.WITNESS;
    UserId name = new UserId(host.name());
    // This holds even if the operator's folder was put back from a copy.
    if (!token.replaces()
        && authority.certificates(name).stream()
            .anyMatch(
                it ->
                    it.role() == role
                        && !Arrays.equals(it.claims().signingKey(), offer.signingKey()))) {
      throw new IOException("another host has joined under that name. Give --rejoin " + name);
    }
    Certificate.Claims claims =
        new Certificate.Claims(role, name, host.name(), offer.signingKey(), new byte[0]);
    Certificate certificate = authority.certify(List.of(claims)).getFirst();
    return new Grant.Certified(
        certificate, authority.certifyTls(certificate, TlsKeys.publicKey(offer.tlsKey())));
  }
}
