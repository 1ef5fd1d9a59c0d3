package org.chainmail.authority;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.chainmail.authority.staff.Books;
import org.chainmail.authority.staff.Groups;
import org.chainmail.authority.staff.Logins;
import org.chainmail.authority.staff.Profiles;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Suspension;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.OperatorAct;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.directory.ActChain;
import org.chainmail.wire.directory.DirectoryState;
import org.jspecify.annotations.Nullable;

/** The ledger, as the rules for suspensions and the identity system use it. Hold its lock. */
record LedgerBooks(Authority authority, @Nullable Certificate operator) implements Books {
  @Override
  public DirectoryState directory() {
    return authority.directory();
  }

  @Override
  public Logins logins() {
    return authority.ledger().logins;
  }

  @Override
  public Profiles profiles() {
    return authority.ledger().profiles;
  }

  @Override
  public Groups groups() {
    return authority.ledger().groups;
  }

  @Override
  public long nowMillis() {
    return authority.nowMillis();
  }

  @Override
  public Optional<PersonRecord> called(String login) {
    return directory().staff().find(logins().userOf(login)).map(authority::describe);
  }

  @Override
  public List<PersonRecord> numbered(String number) {
    return authority.ledger().numbers.holdersOf(number).stream()
        .flatMap(user -> called(user).stream())
        .toList();
  }

  @Override
  public void check(Order order) throws AuthorityRefusal {
    var _ = authority.approve(order, List.of());
  }

  @Override
  public void checkName(String owner, String name) throws AuthorityRefusal {
    Vetting.checkDisplayName(owner, name);
  }

  @Override
  public Revocation sign(UserId user, Suspension suspension) {
    return suspension.of(user, authority.issuer().signingKey());
  }

  @Override
  public void commit(Step step, String action) throws IOException {
    if (step.orders().isEmpty() && step.records().isEmpty()) {
      return;
    }
    Registrar.requireLevelFour(directory(), "suspension, like SCIM,");
    OperatorAct.Builder by =
        operator == null
            ? OperatorAct.newBuilder().setAtMs(nowMillis())
            : ActChain.act(operator, nowMillis());
    authority.ledger().attribute(Deeds.acts(by.setAction(action), step.deeds()));
    try {
      authority.carryOut(
          step.orders().stream().map(it -> authority.sign(it, Optional.empty())).toList(),
          step.records());
    } finally {
      authority.ledger().attribute(List.of());
    }
  }
}
