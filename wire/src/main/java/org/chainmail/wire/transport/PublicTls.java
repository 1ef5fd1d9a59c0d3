package org.chainmail.wire.transport;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import org.chainmail.wire.Settings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hospital's ordinary TLS certificate, for browsers and other systems. Its files are read again
 * when they change, so a renewal needs no restart. Thread-safe.
 */
public final class PublicTls implements Tls {
  public static final String CERTIFICATE = "browser_certificate";
  public static final String KEY = "browser_key";

  private static final Logger LOG = LoggerFactory.getLogger(PublicTls.class);

  private final Path certificate;
  private final Path key;
  private final Optional<Path> clients;
  private final boolean forBrowsers;
  private List<FileTime> seen;
  private SslContext context;

  /** Both files are PEM: the whole chain, and an unencrypted key. */
  public PublicTls(Path certificate, Path key) throws IOException {
    this(certificate, key, Optional.empty(), true);
  }

  /**
   * For other systems. With {@code clients}, each must show a certificate that is in that file, or
   * signed by one.
   */
  public PublicTls(Path certificate, Path key, Optional<Path> clients) throws IOException {
    this(certificate, key, clients, false);
  }

  private PublicTls(Path certificate, Path key, Optional<Path> clients, boolean forBrowsers)
      throws IOException {
    this.forBrowsers = forBrowsers;
    this.clients = clients;
    this.certificate = certificate;
    this.key = key;
    seen = modified();
    context = read();
  }

  /** Empty if the settings name neither file. */
  public static Optional<PublicTls> of(Settings settings) throws Settings.Mistake {
    if (!settings.has(CERTIFICATE) && !settings.has(KEY)) {
      return Optional.empty();
    }
    Path certificate = settings.path(CERTIFICATE);
    Path key = settings.path(KEY);
    try {
      return Optional.of(new PublicTls(certificate, key));
    } catch (IOException e) {
      throw settings.mistake(CERTIFICATE, "cannot be used: " + e.getMessage());
    }
  }

  @Override
  public SslHandler newHandler(ByteBufAllocator allocator) {
    return current().newHandler(allocator);
  }

  private synchronized SslContext current() {
    List<FileTime> now = modified();
    if (!now.equals(seen)) {
      seen = now;
      try {
        context = read();
      } catch (IOException e) {
        LOG.warn("The earlier certificate stays in use: {}", e.getMessage());
      }
    }
    return context;
  }

  private List<FileTime> modified() {
    try {
      return List.of(
          Files.getLastModifiedTime(certificate),
          Files.getLastModifiedTime(key),
          Files.getLastModifiedTime(clients.orElse(key)));
    } catch (IOException e) {
      return List.of(); // Reading them will say what is wrong.
    }
  }

  private SslContext read() throws IOException {
    try {
      SslContext read =
          RenewableTls.build(SslContextBuilder.forServer(certificate.toFile(), key.toFile()));
      if (!completesAHandshake(read)) {
        throw new IOException("%s is not the key of %s".formatted(key, certificate));
      }
      return forBrowsers ? read : forSystems();
    } catch (IllegalArgumentException | UncheckedIOException e) {
      throw new IOException(
          "%s and %s must be a PEM certificate chain and its unencrypted key (%s)"
              .formatted(certificate, key, Throwables.getRootCause(e).getMessage()),
          e);
    }
  }

  /** It also takes TLS 1.2, which is all that Entra and many interface engines have. */
  private SslContext forSystems() throws IOException {
    SslContextBuilder server = SslContextBuilder.forServer(certificate.toFile(), key.toFile());
    try {
      clients.ifPresent(it -> server.trustManager(it.toFile()).clientAuth(ClientAuth.REQUIRE));
    } catch (IllegalArgumentException e) {
      throw new IOException(clients.orElseThrow() + " must hold certificates in PEM.", e);
    }
    return server.build();
  }

  /** In memory. It shows, for a key of any kind, that the certificate is the key's own. */
  private static boolean completesAHandshake(SslContext server) {
    SslHandler browser =
        RenewableTls.build(
                SslContextBuilder.forClient().trustManager(InsecureTrustManagerFactory.INSTANCE))
            .newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel near = new EmbeddedChannel(server.newHandler(ByteBufAllocator.DEFAULT));
    EmbeddedChannel far = new EmbeddedChannel(browser);
    try {
      while (!far.outboundMessages().isEmpty() || !near.outboundMessages().isEmpty()) {
        EmbeddedChannel from = far.outboundMessages().isEmpty() ? near : far;
        (from.equals(near) ? far : near).writeInbound(from.<Object>readOutbound());
      }
      return browser.handshakeFuture().isSuccess();
    } catch (DecoderException e) {
      return false;
    } finally {
      var _ = near.close();
      var _ = far.close();
      near.releaseOutbound();
      far.releaseOutbound();
    }
  }
}
