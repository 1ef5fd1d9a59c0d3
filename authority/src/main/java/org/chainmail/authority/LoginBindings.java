package org.chainmail.authority;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Bindings;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.StaffNumber;

/** Gives a user's devices what binds their login, to hand back if every server loses it. */
record LoginBindings(Ledger ledger) {
  /**
   * The caller holds the ledger's lock. Each record keeps its serial, so a later one outranks it.
   */
  Bindings of(UserId user) {
    String login = user.name();
    DirectoryChange.Builder number =
        DirectoryChange.newBuilder()
            .setSerial(ledger.seals.settledAt(Seals.Matter.STAFF_NUMBER, login))
            .addStaffNumbers(
                StaffNumber.newBuilder().setUser(login).setNumber(ledger.numbers.of(login)));
    Optional<DirectoryChange.Builder> account =
        ledger
            .invitations
            .accountOf(login)
            .map(
                it ->
                    DirectoryChange.newBuilder()
                        .setSerial(ledger.seals.settledAt(Seals.Matter.ACCOUNT, login))
                        .addAccounts(it))
            .or(() -> untying(login));
    return Bindings.newBuilder()
        .setSerial(ledger.directory.boundAt(user))
        .addAllRecords(
            Stream.concat(Stream.of(number), account.stream())
                .filter(it -> it.getSerial() != 0)
                .map(it -> ledger.seals.seal(it.build()))
                .toList())
        .build();
  }

  /** It outranks the tie that another device may still hold. */
  private Optional<DirectoryChange.Builder> untying(String login) {
    return Optional.of(
            DirectoryChange.newBuilder()
                .setSerial(ledger.seals.settledAt(Seals.Matter.INVITATIONS, login))
                .addUninvited(login))
        .filter(_ -> ledger.seals.settledAt(Seals.Matter.ACCOUNT, login) != 0);
  }

  /** The caller holds the ledger's lock. */
  List<DirectoryChange.Builder> lackingOf(Bindings kept) {
    return kept.getRecordsList().stream()
        .limit(2)
        .filter(ledger.seals::isSealed)
        .flatMap(it -> new SealedSalvage(ledger).lackingOf(it).stream())
        .toList();
  }
}
