package org.chainmail.authority.staff;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.StaffNumber;

/** The staff number that each login is bound to, which tells namesakes apart. Thread-safe. */
public final class StaffNumbers {
  /** A spreadsheet writes a long number so, without the digits that tell it from the next. */
  private static final Pattern ROUNDED = Pattern.compile("(?i)\\d([.,]\\d+)?e\\+\\d+");

  private static final Pattern NINES = Pattern.compile("9{5,}");

  private final Map<String, String> byLogin = new ConcurrentHashMap<>();

  private final SetMultimap<String, String> holders = HashMultimap.create();

  /** Whether it is what people write for those who have no number, such as "N/A" or "0". */
  public static boolean isPlaceholder(String cell) {
    return cell.codePoints().noneMatch(it -> Character.digit(it, 10) > 0)
        || ROUNDED.matcher(cell).matches();
  }

  /** For a row of nines, the number before it. The nines are a filler unless someone has that. */
  public static Optional<String> beforeNines(String number) {
    return Optional.of(key(number))
        .filter(NINES.asMatchPredicate())
        .map(it -> it.substring(1) + "8");
  }

  /** {@code isHeld} says whether anyone has another number. */
  public static boolean isReal(String number, Predicate<String> isHeld) {
    return !isPlaceholder(number) && beforeNines(number).filter(isHeld.negate()).isEmpty();
  }

  public static boolean same(String one, String other) {
    return key(one).equals(key(other));
  }

  /** A spreadsheet drops a number's leading zeros. */
  public static String key(String number) {
    return Ascii.toLowerCase(number.replaceFirst("^0+(?=.)", ""));
  }

  /** Empty if it is bound to none. */
  public String of(String login) {
    return byLogin.getOrDefault(login, "");
  }

  public synchronized List<String> holdersOf(String number) {
    return List.copyOf(holders.get(key(number)));
  }

  public synchronized void apply(DirectoryChange change) {
    for (StaffNumber bound : change.getStaffNumbersList()) {
      holders.remove(key(of(bound.getUser())), bound.getUser());
      holders.put(key(bound.getNumber()), bound.getUser());
      byLogin.put(bound.getUser(), bound.getNumber());
    }
  }
}
