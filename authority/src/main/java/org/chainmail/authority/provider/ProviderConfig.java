package org.chainmail.authority.provider;

import java.io.IOException;
import java.net.URI;
import java.util.Optional;
import org.chainmail.wire.Settings;
import org.chainmail.wire.TextFiles;

/**
 * The hospital's OpenID Connect provider, as the {@code [provider]} table gives it.
 *
 * @param loginClaim the claim of an ID token that holds a login on the staff register
 */
public record ProviderConfig(
    URI issuer, String clientId, Optional<String> clientSecret, String loginClaim) {
  private static final int SECRET_BYTES = 4096;

  public static ProviderConfig of(Settings table) throws IOException {
    table.allowOnly("issuer", "client_id", "client_secret_file", "login_claim");
    return new ProviderConfig(
        table.secureUrl("issuer"),
        table.string("client_id"),
        table.has("client_secret_file")
            ? Optional.of(TextFiles.read(table.path("client_secret_file"), SECRET_BYTES).strip())
            : Optional.empty(),
        table.string("login_claim", "preferred_username"));
  }

  @Override
  public String toString() {
    return "the provider at " + issuer;
  }
}
