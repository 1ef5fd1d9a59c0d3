package org.chainmail.authority.web;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.net.Authenticator;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.UnresolvedAddressException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertPathBuilderException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Whom to trust for ordinary HTTPS: the page, the provider and push services. A hospital installs
 * its own certificate authority in the system's list, which a Java of its own does not read.
 */
public final class WebTrust {
  private static final String VARIABLE = "SSL_CERT_FILE";
  private static final List<String> SYSTEM_LISTS =
      List.of("/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt");

  private WebTrust() {}

  /** Java's authorities, and those in {@code $SSL_CERT_FILE} or else in the system's list. */
  public static SSLContext ofThisMachine() throws IOException {
    String named = System.getenv().getOrDefault(VARIABLE, "");
    return withAlso(
        named.isEmpty()
            ? SYSTEM_LISTS.stream().map(Path::of).filter(Files::isReadable).toList()
            : List.of(Path.of(named)));
  }

  /** Unlike the JDK's older client, this one uses the {@link WebProxy}'s password only if told. */
  public static HttpClient.Builder client(SSLContext trust) {
    HttpClient.Builder client = HttpClient.newBuilder().sslContext(trust);
    Optional.ofNullable(Authenticator.getDefault()).ifPresent(client::authenticator);
    return client;
  }

  public static SSLContext withAlso(List<Path> pemFiles) throws IOException {
    try {
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init((KeyStore) null);
      List<Certificate> roots =
          new ArrayList<>(
              List.of(((X509TrustManager) factory.getTrustManagers()[0]).getAcceptedIssuers()));
      for (Path file : pemFiles) {
        roots.addAll(read(file));
      }
      KeyStore all = KeyStore.getInstance(KeyStore.getDefaultType());
      all.load(null, null);
      for (Certificate root : roots) {
        all.setCertificateEntry("root " + all.size(), root);
      }
      factory.init(all);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, factory.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load the certificate authorities: " + e.getMessage(), e);
    }
  }

  private static Collection<? extends Certificate> read(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(in);
    } catch (CertificateException e) {
      throw new IOException(file + " does not hold certificates in PEM", e);
    }
  }

  /** Why a request failed, in words for whoever must mend it. */
  public static String explain(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return switch (cause) {
      case CertPathBuilderException _ ->
          "this machine does not trust whoever signed its certificate. If that is the hospital's own authority, add it to the system's list, or name its PEM file in "
              + VARIABLE;
      case TimeoutException _ -> "it did not answer in time";
      case UnresolvedAddressException _, UnknownHostException _ -> "no such host is known";
      case ClosedChannelException _ -> "it takes no connection";
      default -> cause.getMessage() == null ? cause.toString() : cause.getMessage();
    };
  }
}
