package org.chainmail.cli;

import java.io.IOException;
import java.util.Locale;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Certificate;
import org.chainmail.wire.directory.AuthorityClient;
import picocli.CommandLine.Mixin;

/** An operator's command to a running authority: the one in a cluster's folder, or any other. */
abstract class AuthorityAction extends Action {
  @Mixin AuthorityOptions target;

  abstract int run(AuthorityClient authority) throws IOException;

  @Override
  public final Integer call() throws IOException {
    try (AuthorityClient authority = target.connect(this)) {
      return runToAnAnswer(authority);
    } catch (AuthorityRefusal e) {
      if (e.isStored()) {
        throw new CommandFailure(Exit.PENDING, String.valueOf(e.getMessage()));
      }
      throw e;
    }
  }

  private int runToAnAnswer(AuthorityClient authority) throws IOException {
    try {
      return run(authority);
    } catch (Disconnect e) {
      if (authority.hasAskedForAChange()) {
        throw new CommandFailure(
            Exit.PENDING,
            "Not confirmed: %s. The change may have been made, so run this command again."
                .formatted(e.getMessage()));
      }
      throw e;
    }
  }

  final void show(String verb, Certificate certificate) {
    String role = certificate.role().name().toLowerCase(Locale.ROOT);
    String name = certificate.claims().displayName();
    print(
        "%s%s  %s  %s  %s".formatted(verb, certificate.id(), role, certificate.subject(), name),
        json(certificate));
  }

  static JsonObject json(Certificate certificate) {
    return new JsonObject()
        .put("certificate", certificate.id())
        .put("role", certificate.role().name().toLowerCase(Locale.ROOT))
        .put("subject", certificate.subject())
        .put("name", certificate.claims().displayName());
  }
}
