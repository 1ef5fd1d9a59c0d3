package org.chainmail.authority.provider;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import org.chainmail.wire.Settings;
import org.chainmail.wire.TextFiles;

/**
 * The hospital's OpenID Connect provider, as the {@code [provider]} table gives it.
 *
 * @param loginClaim the claim of an ID token that holds a login on the staff register
 * @param movedFrom the issuers that it had before, with the same accounts
 * @param replaces the issuers of earlier providers, whose accounts it does not have
 */
public record ProviderConfig(
    URI issuer,
    String clientId,
    Optional<String> clientSecret,
    String loginClaim,
    List<String> movedFrom,
    List<String> replaces) {
  private static final int SECRET_BYTES = 4096;

  public static ProviderConfig of(Settings table) throws IOException {
    table.allowOnly(
        "issuer", "client_id", "client_secret_file", "login_claim", "moved_from", "replaces");
    List<String> replaces = table.has("replaces") ? table.strings("replaces") : List.of();
    if (replaces.contains(table.string("issuer"))) {
      throw table.mistake(
          "replaces", "must not list the issuer, or any account could take a login");
    }
    return new ProviderConfig(
        table.secureUrl("issuer"),
        table.string("client_id"),
        table.has("client_secret_file")
            ? Optional.of(TextFiles.read(table.path("client_secret_file"), SECRET_BYTES).strip())
            : Optional.empty(),
        table.string("login_claim", "preferred_username"),
        table.has("moved_from") ? table.strings("moved_from") : List.of(),
        replaces);
  }

  public boolean names(String anIssuer) {
    return issuer.toString().equals(anIssuer)
        || movedFrom.contains(anIssuer)
        || replaces.contains(anIssuer);
  }

  @Override
  public String toString() {
    return "the provider at " + issuer;
  }
}
