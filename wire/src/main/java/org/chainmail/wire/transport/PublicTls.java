package org.chainmail.wire.transport;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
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
 * The hospital's ordinary TLS certificate, for browsers. Its files are read again when they change,
 * so a renewal needs no restart. Thread-safe.
 */
public final class PublicTls implements Tls {
  public static final String CERTIFICATE = "browser_certificate";
  public static final String KEY = "browser_key";

  private static final Logger LOG = LoggerFactory.getLogger(PublicTls.class);

  private final Path certificate;
  private final Path key;
  private List<FileTime> seen;
  private SslContext context;

  /** Both files are PEM: the whole chain, and an unencrypted key. */
  public PublicTls(Path certificate, Path key) throws IOException {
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
        LOG.warn("Browsers still get the earlier certificate: {}", e.getMessage());
      }
    }
    return context;
  }

  private List<FileTime> modified() {
    try {
      return List.of(Files.getLastModifiedTime(certificate), Files.getLastModifiedTime(key));
    } catch (IOException e) {
      return List.of(); // Reading them will say what is wrong.
    }
  }

  private SslContext read() throws IOException {
    try {
      return RenewableTls.build(SslContextBuilder.forServer(certificate.toFile(), key.toFile()));
    } catch (IllegalArgumentException | UncheckedIOException e) {
      throw new IOException(
          "%s and %s must be a PEM certificate chain and its unencrypted key (%s)"
              .formatted(certificate, key, Throwables.getRootCause(e).getMessage()),
          e);
    }
  }
}
