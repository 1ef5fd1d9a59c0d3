package org.chainmail.authority.provider;

import java.util.List;
import java.util.Set;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.authority.Account;

/**
 * The provider's own lasting name for someone, which a change of login does not move.
 *
 * @param aliases every digest under which the same account may have been recorded
 * @param replacedIssuers providers whose accounts it may take the place of
 */
public record ProviderAccount(
    String issuer, Hash digest, Set<Hash> aliases, List<String> replacedIssuers) {
  /** Whether a login that is tied to that account is this one's. */
  public boolean succeeds(Account tied) {
    boolean isReplaced =
        tied.getIssuer().isEmpty()
            ? !replacedIssuers.isEmpty()
            : replacedIssuers.contains(tied.getIssuer());
    return isReplaced || aliases.contains(Protos.hash(tied.getDigest()));
  }

  public Account tiedTo(String login) {
    return Account.newBuilder()
        .setUser(login)
        .setDigest(Protos.bytes(digest))
        .setIssuer(issuer)
        .build();
  }
}
