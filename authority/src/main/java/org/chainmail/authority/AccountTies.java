package org.chainmail.authority;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.chainmail.authority.provider.ProviderAccount;
import org.chainmail.authority.provider.ProviderConfig;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Account;
import org.chainmail.wire.authority.DirectoryChange;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each login with the account at the provider that first signed in with it. */
record AccountTies(Ledger ledger) {
  private static final Logger LOG = LoggerFactory.getLogger(AccountTies.class);
  private static final String REMEDY =
      "list its old issuer in [provider]: in moved_from if its accounts are the same, or else in replaces";

  /** The caller holds the ledger's lock. */
  void require(String login, ProviderAccount account) throws IOException {
    Optional<Account> tied = ledger.invitations.accountOf(login);
    if (tied.isPresent() && !account.succeeds(tied.get())) {
      LOG.warn(
          "Refused {}, who is tied to another account. If the provider has changed, {}",
          login,
          REMEDY);
      throw new AuthorityRefusal(
          "'%s' has signed in before with another account. An operator must confirm that you are the same person"
              .formatted(login));
    }
    if (!tied.equals(Optional.of(account.tiedTo(login)))) {
      ledger.commit(List.of(DirectoryChange.newBuilder().addAccounts(account.tiedTo(login))));
    }
  }

  /** For each issuer that logins are tied to, and that the settings no longer name. */
  List<String> warnings(ProviderConfig config) {
    synchronized (ledger) {
      return ledger.invitations.accounts().stream()
          .filter(it -> !it.getIssuer().isEmpty() && !config.names(it.getIssuer()))
          .filter(it -> !ledger.directory.hasLeft(new UserId(it.getUser())))
          .collect(Collectors.groupingBy(Account::getIssuer, Collectors.counting()))
          .entrySet()
          .stream()
          .map(
              it ->
                  "%d of the staff cannot sign in, because their accounts are at %s. As the provider has changed, %s"
                      .formatted(it.getValue(), it.getKey(), REMEDY))
          .toList();
    }
  }
}
