package org.chainmail.wire.directory;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.chainmail.protocol.Certificate;

/**
 * A kind of work that an operator may do. An operator's certificate lists its scopes after the
 * name, as in {@code olga (help-desk, rotas)}, so that no restore can part it from them. One that
 * lists none may do everything.
 */
public enum Scope {
  HELP_DESK,
  ROTAS,
  RECORDS,
  /** What an identity system may do over SCIM. It makes no invitation. */
  PROVISIONING,
  CLUSTER,
  /** Reading, which every operator may do. */
  AUDIT,
  /** Also making and revoking operators, and naming the root key. */
  ALL;

  private static final Pattern LISTED = Pattern.compile(".* \\((.*)\\)");

  public static String displayName(String operator, Collection<Scope> scopes) {
    return scopes.isEmpty() || scopes.contains(ALL)
        ? operator
        : operator + " (" + Joiner.on(", ").join(EnumSet.copyOf(scopes)) + ")";
  }

  /** A scope of a later release grants nothing here. */
  public static List<Scope> of(Certificate.Claims operator) {
    Matcher listed = LISTED.matcher(operator.displayName());
    if (!listed.matches()) {
      return List.of(ALL);
    }
    List<String> names = Splitter.on(", ").splitToList(listed.group(1));
    return Stream.of(values()).filter(it -> names.contains(it.toString())).toList();
  }

  /** Empty if the operator has it. */
  public Optional<String> whyNotFor(Certificate operator) {
    List<Scope> held = of(operator.claims());
    if (this == AUDIT || held.contains(this) || held.contains(ALL)) {
      return Optional.empty();
    }
    return Optional.of(
        "that needs an operator with the scope '%s', and this is %s"
            .formatted(this, operator.claims().displayName()));
  }

  @Override
  public String toString() {
    return Ascii.toLowerCase(name()).replace('_', '-');
  }
}
