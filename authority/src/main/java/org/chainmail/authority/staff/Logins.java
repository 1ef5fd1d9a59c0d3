package org.chainmail.authority.staff;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.Login;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.RotaShift;

/**
 * What people are called in the hospital's other systems. Conversations list their members by
 * <em>user</em>, which is made from a person's first login and never changes. Thread-safe.
 */
public final class Logins {
  private static final Pattern UNFIT = Pattern.compile("^@|[^a-z0-9._@'-]");
  private static final int USER_CHARS = 64;
  private static final int DIGEST_CHARS = 8;

  private final Map<String, String> byUser = new HashMap<>();
  private final Map<String, String> users = new HashMap<>();

  public static String folded(String login) {
    return login.strip().replace('’', '\'').toLowerCase(Locale.ROOT);
  }

  /** For a newcomer. It is the login itself, unless that is too long or has other signs. */
  public static UserId userFor(String login) {
    String fit = UNFIT.matcher(login).replaceAll("-");
    return new UserId(
        fit.length() <= USER_CHARS
            ? fit
            : fit.substring(0, USER_CHARS - DIGEST_CHARS)
                + Hash.digest(login.getBytes(UTF_8)).toString().substring(0, DIGEST_CHARS));
  }

  public static String of(PersonRecord person) {
    return person.getLogin().isEmpty() ? person.getUser() : person.getLogin();
  }

  public synchronized String of(String user) {
    return byUser.getOrDefault(user, user);
  }

  /** The user who has a login now, or else the login itself, which may be a user or nobody. */
  public synchronized String userOf(String login) {
    return users.getOrDefault(login, login);
  }

  /** Empty for a login that its user has given up, since it may be someone else's by now. */
  public Optional<String> userStillCalled(String login) {
    return Optional.of(userOf(login)).filter(user -> of(user).equals(login));
  }

  /** A rota names people as the hospital's other systems do. */
  public ListRole withUsers(ListRole role) {
    ListRole.Builder named = role.toBuilder().clearPeople();
    role.getPeopleList().forEach(login -> named.addPeople(userOf(login)));
    for (RotaShift.Builder shift : named.getShiftsBuilderList()) {
      shift.setHolder(userOf(shift.getHolder())).setBackup(userOf(shift.getBackup()));
    }
    return named.build();
  }

  public synchronized void apply(DirectoryChange change) {
    for (Login changed : change.getLoginsList()) {
      users.remove(of(changed.getUser()), changed.getUser());
      byUser.put(changed.getUser(), changed.getLogin());
      users.put(changed.getLogin(), changed.getUser());
    }
  }
}
