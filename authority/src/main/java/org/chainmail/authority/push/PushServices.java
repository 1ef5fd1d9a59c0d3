package org.chainmail.authority.push;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Optional;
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
              "https://updates.push.services.mozilla.com",
              "https://*.push.apple.com",
              "https://*.notify.windows.com"),
          Optional.empty());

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
    return new PushServices(
        origins, table.has("contact") ? Optional.of(table.string("contact")) : Optional.empty());
  }

  /** Looks at the text alone, and reaches nothing. */
  public boolean allows(String endpoint) {
    try {
      URI uri = new URI(endpoint);
      if (endpoint.length() > ENDPOINT_CHARS
          || uri.getHost() == null
          || uri.getRawUserInfo() != null) {
        return false;
      }
      String origin = uri.getScheme() + "://" + uri.getRawAuthority();
      return origins.stream().anyMatch(allowed -> matches(allowed, origin));
    } catch (URISyntaxException e) {
      return false;
    }
  }

  private static boolean matches(String allowed, String origin) {
    return allowed.startsWith("https://*.")
        ? origin.startsWith("https://") && origin.endsWith(allowed.substring("https://*".length()))
        : allowed.equals(origin);
  }
}
