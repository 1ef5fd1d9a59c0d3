package org.chainmail.authority.push;

import com.google.common.net.InternetDomainName;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.chainmail.wire.Settings;

/**
 * The push services that the authority may reach. An endpoint comes from a user's device, and must
 * not turn the authority against any other host.
 *
 * @param origins each may start its host with {@code *.}
 * @param contact what push services are told of the sender, as RFC 8292 asks
 */
public record PushServices(List<String> origins, Optional<String> contact) {
  /** Those of Chrome, Firefox, Safari and Edge. */
  public static final PushServices DEFAULT =
      new PushServices(
          List.of(
              "https://fcm.googleapis.com",
              "https://jmt17.google.com", // Chromium, and Chrome outside its stable channel.
              "https://fcm.google.com", // The same, in some releases.
              "https://updates.push.services.mozilla.com",
              "https://*.push.apple.com",
              "https://*.notify.windows.com"),
          Optional.empty());

  /** Reserved, so it is nobody's, and yet public. */
  private static final String NO_DOMAIN = "example.org";

  private static final Pattern CONTACT =
      Pattern.compile("(mailto:[^@\\s<>]+@|https://)(?<host>[^\\s/:]+)([/:]\\S*)?");
  private static final int ENDPOINT_CHARS = 2048;
  private static final Pattern ORIGIN =
      Pattern.compile(
          "(https://(\\*\\.)?[a-z0-9.-]+|http://(127\\.0\\.0\\.1|localhost))(:\\d{1,5})?");

  public static PushServices of(Settings table) throws Settings.Mistake {
    table.allowOnly("services", "contact");
    List<String> origins = table.has("services") ? table.strings("services") : DEFAULT.origins;
    for (String origin : origins) {
      if (!ORIGIN.matcher(origin).matches()) {
        throw table.mistake(
            "services", "must list origins such as https://push.example.org, not " + origin);
      }
    }
    Optional<String> contact =
        table.has("contact") ? Optional.of(table.string("contact")) : Optional.empty();
    if (contact.filter(it -> !isPublic(it)).isPresent()) {
      throw table.mistake(
          "contact",
          "must be a mailto: or https: address under a public domain, such as mailto:it@example.org, or Apple refuses every push");
    }
    return new PushServices(origins, contact);
  }

  /**
   * What push services are told of the sender. Apple refuses a name that the public does not know,
   * which the page's own often is, so the default is the domain that it is under.
   */
  String contactFor(Optional<URI> page) {
    return contact.orElseGet(
        () ->
            "https://"
                + page.map(URI::getHost).flatMap(PushServices::publicDomainOf).orElse(NO_DOMAIN));
  }

  private static boolean isPublic(String contact) {
    Matcher parts = CONTACT.matcher(contact);
    return parts.matches() && publicDomainOf(parts.group("host")).isPresent();
  }

  private static Optional<String> publicDomainOf(String host) {
    return Optional.of(host)
        .filter(InternetDomainName::isValid)
        .map(InternetDomainName::from)
        .filter(InternetDomainName::isUnderRegistrySuffix)
        .map(name -> name.topDomainUnderRegistrySuffix().toString())
        .filter(domain -> !domain.endsWith(".arpa"));
  }

  /** The origin in the list that an endpoint belongs to. Looks at the text, and reaches nothing. */
  Optional<String> matching(String endpoint) {
    try {
      URI uri = new URI(endpoint);
      if (endpoint.length() > ENDPOINT_CHARS
          || uri.getHost() == null
          || uri.getRawUserInfo() != null) {
        return Optional.empty();
      }
      String origin = uri.getScheme() + "://" + uri.getRawAuthority();
      return origins.stream().filter(allowed -> matches(allowed, origin)).findFirst();
    } catch (URISyntaxException e) {
      return Optional.empty();
    }
  }

  private static boolean matches(String allowed, String origin) {
    return allowed.startsWith("https://*.")
        ? origin.startsWith("https://") && origin.endsWith(allowed.substring("https://*".length()))
        : allowed.equals(origin);
  }
}
