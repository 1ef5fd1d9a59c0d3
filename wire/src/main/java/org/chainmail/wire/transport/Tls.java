package org.chainmail.wire.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateEncodingException;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.chainmail.frames.identity.ServerName;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.TlsCredentials;
import org.chainmail.wire.identity.TlsKeys;

/** One end of TLS 1.3, on BoringSSL where it loads. Costly to make, so share it. Thread-safe. */
public interface Tls {
  /** Uses the credentials of this moment, so a renewal needs no restart. */
  SslHandler newHandler(ByteBufAllocator allocator);

  /** Proves the server's name and asks for none. */
  static Tls server(Supplier<TlsCredentials> credentials) {
    return new RenewableTls(credentials, Tls::serverBuilder);
  }

  /** Accepts any server that the authority certified for the role. */
  static Tls client(TrustAnchor anchor, ServerRole role) {
    return RenewableTls.build(clientBuilder(anchor, role))::newHandler;
  }

  /** The same, with a hello that passes a {@link HelloStack}. Other servers ignore its mark. */
  static Tls urgentClient(TrustAnchor anchor, ServerRole role) {
    ApplicationProtocolConfig mark =
        new ApplicationProtocolConfig(
            Protocol.ALPN,
            SelectorFailureBehavior.NO_ADVERTISE,
            SelectedListenerFailureBehavior.ACCEPT,
            HelloStack.URGENT);
    return RenewableTls.build(clientBuilder(anchor, role).applicationProtocolConfig(mark))
        ::newHandler;
  }

  /** The listening end of a link between servers. Only one of the same role may dial it. */
  static Tls linkServer(Identity identity) {
    PinnedTrustManager peers =
        new PinnedTrustManager(identity.anchor(), identity.tls().name().role());
    return new RenewableTls(
        identity::tls,
        own -> serverBuilder(own).trustManager(peers).clientAuth(ClientAuth.REQUIRE));
  }

  /** The dialling end of a link between servers. Check {@link #peer} for which one answered. */
  static Tls linkClient(Identity identity) {
    return new RenewableTls(
        identity::tls,
        own ->
            clientBuilder(identity.anchor(), own.name().role())
                .keyManager(own.key(), own.certificate()));
  }

  /** Who is at the other end, once the handshake has succeeded. */
  static ServerName peer(Channel channel) {
    try {
      SslHandler tls = channel.pipeline().get(SslHandler.class);
      byte[] der = tls.engine().getSession().getPeerCertificates()[0].getEncoded();
      return TlsKeys.name(TlsKeys.certificate(der));
    } catch (SSLPeerUnverifiedException | CertificateEncodingException e) {
      throw new IllegalStateException("the peer has shown no certificate", e);
    }
  }

  private static SslContextBuilder serverBuilder(TlsCredentials own) {
    return SslContextBuilder.forServer(own.key(), own.certificate());
  }

  private static SslContextBuilder clientBuilder(TrustAnchor anchor, ServerRole role) {
    return SslContextBuilder.forClient()
        .trustManager(new PinnedTrustManager(anchor, role))
        .endpointIdentificationAlgorithm(null); // The role is checked in place of a host name.
  }
}
