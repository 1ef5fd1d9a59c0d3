package org.chainmail.authority.web;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.Authenticator;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends ordinary HTTPS through the proxy that {@code HTTPS_PROXY} names, which Java does not read.
 * Connections between Chainmail's own programs never use it.
 */
public final class WebProxy extends ProxySelector {
  private static final Logger LOG = LoggerFactory.getLogger(WebProxy.class);
  private static final String THIS_MACHINE = "localhost,127.0.0.1,::1";
  private static final CharMatcher AROUND_A_HOST = CharMatcher.anyOf("*.[]");

  private final Proxy proxy;
  private final List<String> exempt;
  private final ProxySelector otherwise;

  WebProxy(URI proxy, String exempt, ProxySelector otherwise) {
    int port = proxy.getPort() < 0 ? 80 : proxy.getPort();
    this.proxy =
        new Proxy(Proxy.Type.HTTP, InetSocketAddress.createUnresolved(proxy.getHost(), port));
    this.exempt =
        Splitter.on(CharMatcher.anyOf(", "))
            .omitEmptyStrings()
            .splitToList(THIS_MACHINE + "," + Ascii.toLowerCase(exempt));
    this.otherwise = otherwise;
  }

  /** Call it before the process's first request. Java's own {@code https.proxyHost} outranks it. */
  public static void installFromEnvironment() {
    Optional<String> named = variable("https_proxy");
    if (named.isEmpty() || System.getProperty("https.proxyHost") != null) {
      return;
    }
    URI proxy = parse(named.get()).orElse(null);
    if (proxy == null) { // It may hold a password, so it is not shown.
      LOG.warn("No proxy is used, because HTTPS_PROXY is not http://[USER:PASSWORD@]HOST:PORT");
      return;
    }
    setDefault(new WebProxy(proxy, variable("no_proxy").orElse(""), getDefault()));
    if (proxy.getUserInfo() != null) {
      logInWith(Splitter.on(':').limit(2).splitToList(proxy.getUserInfo()));
    }
  }

  private static Optional<String> variable(String name) {
    return Stream.of(name, Ascii.toUpperCase(name))
        .map(it -> System.getenv().getOrDefault(it, "").strip())
        .filter(it -> !it.isEmpty())
        .findFirst();
  }

  static Optional<URI> parse(String named) {
    try {
      return Optional.of(new URI(named.contains("://") ? named : "http://" + named))
          .filter(
              it ->
                  "http".equals(it.getScheme()) && it.getHost() != null && it.getPort() <= 0xFFFF);
    } catch (URISyntaxException e) {
      return Optional.empty();
    }
  }

  private static void logInWith(List<String> account) {
    // By default Java gives no password to the proxy of a tunnel.
    System.setProperty("jdk.http.auth.tunneling.disabledSchemes", "");
    String password = account.size() > 1 ? account.get(1) : "";
    Authenticator.setDefault(
        new Authenticator() {
          @Override
          protected @Nullable PasswordAuthentication getPasswordAuthentication() {
            return getRequestorType() == RequestorType.PROXY
                ? new PasswordAuthentication(account.getFirst(), password.toCharArray())
                : null;
          }
        });
  }

  @Override
  public List<Proxy> select(URI target) {
    return "https".equals(target.getScheme()) && exempt.stream().noneMatch(it -> covers(it, target))
        ? List.of(proxy)
        : otherwise.select(target);
  }

  /** An entry of NO_PROXY is {@code *}, or a host or domain with or without a port. */
  private static boolean covers(String entry, URI target) {
    String host = "." + AROUND_A_HOST.trimFrom(Ascii.toLowerCase(String.valueOf(target.getHost())));
    String port = ":" + (target.getPort() < 0 ? 443 : target.getPort());
    String suffix = "." + AROUND_A_HOST.trimFrom(entry);
    return entry.equals("*") || host.endsWith(suffix) || (host + port).endsWith(suffix);
  }

  @Override
  public void connectFailed(URI target, SocketAddress address, IOException failure) {}
}
