package org.chainmail.authority.staff;

import com.google.common.base.Splitter;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.chainmail.frames.Folding;
import org.chainmail.frames.directory.Names;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;

/**
 * Who a record from a staff list or an identity system is about. Whoever is taken for a known
 * person reads all that was ever sent to them, so that needs evidence.
 *
 * @param person empty for a newcomer
 * @param proven whether the staff number shows it, so that the name and the login may change
 */
public record Recognition(Optional<PersonRecord> person, boolean proven) {
  private static final Splitter WORDS = Splitter.onPattern("[^\\p{L}]+").omitEmptyStrings();
  private static final Set<String> TITLES = Set.of("dr", "mr", "mrs", "ms", "miss", "prof");

  public interface Known {
    /** Whoever has it as their login or as their user. */
    Optional<PersonRecord> called(String login);

    List<PersonRecord> numbered(String number);
  }

  /**
   * By the login, or failing that by the number.
   *
   * @param number empty unless it is a real one, which nobody else in the source has
   * @param isSpokenFor whether the source has another record of that person, so this is not theirs
   */
  public static Recognition of(
      String login,
      String name,
      Optional<String> number,
      Known known,
      Predicate<PersonRecord> isSpokenFor) {
    Optional<PersonRecord> owner = known.called(login);
    if (owner.isPresent()) {
      String bound = owner.get().getStaffNumber();
      return new Recognition(owner, number.filter(it -> StaffNumbers.same(it, bound)).isPresent());
    }
    List<PersonRecord> holders =
        number.map(known::numbered).orElse(List.of()).stream()
            .filter(it -> !it.getLeft() && !it.getService() && !it.getKeeper())
            .filter(isSpokenFor.negate())
            .toList();
    // A mistyped number must not hand a newcomer the conversations of that day's leaver.
    return holders.size() == 1
        ? new Recognition(
            Optional.of(holders.getFirst()), shareAWord(holders.getFirst().getName(), name))
        : new Recognition(Optional.empty(), false);
  }

  public static boolean shareAWord(String name, String other) {
    return !Collections.disjoint(wordsOf(name), wordsOf(other));
  }

  private static List<String> wordsOf(String name) {
    return WORDS
        .splitToStream(Folding.fold(name))
        .filter(it -> it.length() > 1 && !TITLES.contains(it))
        .toList();
  }

  /** Why an order may be about someone other than the known person, unless its flags settle it. */
  public static Optional<String> doubtAbout(PersonRecord known, Order order) {
    String user = known.getUser();
    String bound = known.getStaffNumber();
    if (!bound.isEmpty()
        && order.hasStaffNumber()
        && !StaffNumbers.same(bound, order.getStaffNumber())
        && !order.getRenumbered()) {
      return Optional.of(
          "%s is the login of staff number %s, whose conversations %s could then read. Give a new person another, or add --renumbered if it is the same one"
              .formatted(
                  user,
                  bound,
                  order.getStaffNumber().isEmpty()
                      ? "someone with no number"
                      : "staff number " + order.getStaffNumber()));
    }
    if (known.getLeft() && !order.getReturning()) {
      return Optional.of(
          user
              + " was revoked as a leaver, and whoever gets that login can read their conversations."
              + " Give a new person another, or invite the same one with --returning");
    }
    boolean keepsName =
        order.getName().isEmpty()
            || order.getName().equals(user)
            || Names.samePerson(known.getName(), order.getName());
    if (order.getRenamed()) {
      return Optional.empty();
    }
    if (!keepsName) {
      return Optional.of(
          "%s is the login of \"%s\", whose conversations \"%s\" could then read. Give a new person another, or add --renamed if it is the same one"
              .formatted(user, known.getName(), order.getName()));
    }
    return order.hasLogin() && !order.getLogin().equals(Logins.of(known))
        ? Optional.of(
            "%s could then read the conversations of %s, and nothing shows that they are one person. Add --renamed if they are"
                .formatted(order.getLogin(), Logins.of(known)))
        : Optional.empty();
  }
}
