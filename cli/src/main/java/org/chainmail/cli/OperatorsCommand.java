package org.chainmail.cli;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.util.List;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.TextTable;
import org.chainmail.protocol.Certificate;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.Scope;
import picocli.CommandLine.Command;

@Command(name = "operators", description = "List the operators, and what each may do.")
final class OperatorsCommand extends AuthorityAction {
  @Override
  int run(AuthorityClient authority) throws IOException {
    TextTable table = new TextTable("OPERATOR", "SCOPES", "CERTIFICATE");
    for (Certificate operator : authority.operators()) {
      List<Scope> scopes = Scope.of(operator.claims());
      table.add(operator.subject(), Joiner.on(", ").join(scopes), operator.id());
      if (json) {
        out()
            .println(
                new JsonObject()
                    .put("operator", operator.subject())
                    .put("scopes", scopes)
                    .put("certificate", operator.id()));
      }
    }
    if (!json) {
      out().println(table);
    }
    out().flush();
    return Exit.DONE;
  }
}
