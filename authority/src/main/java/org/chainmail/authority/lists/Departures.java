package org.chainmail.authority.lists;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.chainmail.frames.directory.AuthorityRefusal;

/**
 * The columns by which an export marks those who have gone. A revocation cannot be undone, so only
 * a plain mark counts, and one that leaves doubt stops the list.
 */
final class Departures {
  private enum Mark {
    STAYS,
    GONE,
    UNCLEAR
  }

  private static final String OF_WHAT =
      "(is|has|account|user|login|staff|employee|employment|worker|assignment|hr|konto)?";

  /** What a column says, by its folded heading. */
  private enum Kind {
    IS_HERE(OF_WHAT + "(enabled|active|employed|current|aktiv|aktiviert|actif)(flag|yn)?"),
    /** In a personnel department's list it may speak of a disability, or of a passing state. */
    MAY_HAVE_GONE("(is)?(disabled|suspended|blocked)"),
    HAS_GONE(
        OF_WHAT
            + "(disabled|deactivated|inactive|left|leaver|terminated|deleted|deaktiviert)(flag|yn)?"),
    STATUS(OF_WHAT + "(status|statut)"),
    ACCOUNT_CONTROL("useraccountcontrol"),
    LAST_DAY(
        "(contract|employment)?(leaving|leave|termination|end|exit)date|dateleft|dateofleaving"
            + "|last(working)?day|accountexpirationdate|austritt(sdatum)?|datede(sortie|depart)"),
    OTHER(".*");

    private final Pattern headings;

    Kind(String headings) {
      this.headings = Pattern.compile(headings);
    }

    static Kind of(String heading) {
      String key = StaffColumns.key(heading);
      return Stream.of(values()).filter(it -> is(it.headings, key)).findFirst().orElseThrow();
    }
  }

  /** Columns that tell people apart in ways that have nothing to do with leaving. */
  private static final Pattern HARMLESS =
      Pattern.compile(
          "(job)?(title|role)|post|position|profession|grade|band|special(i)?ty|staffgroup"
              + "|wards?|unit|team|site|location|division|costcent(re|er)|(line)?manager"
              + "|(work|mobile)?(tele)?phone(number)?|mobile|bleep|pager|extension|e?mail(address)?"
              + "|(first|middle|last|given|fore|sur|family|preferred|full|display|vor|nach)?names?"
              + "|initials|(start|hire)date"
              // Not a directory's path or description: leavers are often moved or noted there.
              + "|userprincipalname|upn|samaccountname|cn|mailnickname|proxyaddresses"
              + "|object(guid|sid|id)|guid|sid|(when)?created|createddatetime"
              + "|office(phone|location)?|physicaldeliveryofficename|(business|home|ip)phones?|fax"
              + "|streetaddress|city|post(al)?code|country"
              + "|(position|post|business)(title|name)|job(code|family|profile)|occupation(code)?"
              + "|[fw]te|contract(ed)?hours|pay(band|grade|scale)|areaofwork"
              + "|(assignment|position|registration|gmc|nmc)(number|no|id)"
              + "|((line)?manager|supervisor)(name|email|id)?|dateofbirth|birthdate|gender");

  private static final Pattern YES = Pattern.compile("true|yes|y|x|1|wahr|ja|vrai|oui");
  private static final Pattern NO = Pattern.compile("false|no|n|0|falsch|nein|faux|non");
  private static final Pattern HERE =
      Pattern.compile(
          "active(assignment)?|enabled|current|employed|aktiv|actif|(on|maternity|parental|sick)leave"
              + "|permanent|temporary|fixedterm|(full|part)time|bank|agency|locum");
  private static final Pattern GONE =
      Pattern.compile(
          "disabled|deactivated|deprovisioned|inactive|left|leaver|terminated|resigned|retired"
              + "|dismissed|deceased|deleted|inaktiv|ausgetreten|inactif");
  private static final Pattern YEAR = Pattern.compile("\\b(\\d{4})(-\\d\\d-\\d\\d)?(?!\\d)");

  /** Active Directory's ACCOUNTDISABLE. */
  private static final int DISABLED_BIT = 2;

  private final Sheet sheet;
  private final LocalDate today;
  private final Map<Integer, Kind> columns = new LinkedHashMap<>();

  Departures(Sheet sheet, List<Integer> used, LocalDate today) {
    this.sheet = sheet;
    this.today = today;
    sheet.columnsBeside(used).forEach(it -> columns.put(it, Kind.of(sheet.headings().get(it))));
  }

  List<Integer> heeded() {
    return columns.keySet().stream().filter(it -> columns.get(it) != Kind.OTHER).toList();
  }

  List<Integer> passedOver() {
    return columns.keySet().stream().filter(it -> columns.get(it) == Kind.OTHER).toList();
  }

  /** No list of words for "gone" has an end, so any unknown column that varies may be one. */
  List<Integer> doubtful() {
    return passedOver().stream()
        .filter(it -> !is(HARMLESS, StaffColumns.key(sheet.headings().get(it))))
        .filter(it -> sheet.column(it).distinct().limit(2).count() > 1)
        .toList();
  }

  boolean marksAsGone(List<String> row) throws AuthorityRefusal {
    int unclear = -1;
    for (Map.Entry<Integer, Kind> column : columns.entrySet()) {
      Mark mark = read(column.getValue(), StaffColumns.cell(row, column.getKey()));
      if (mark == Mark.GONE) {
        return true;
      } else if (mark == Mark.UNCLEAR) {
        unclear = column.getKey();
      }
    }
    if (unclear >= 0) {
      throw new AuthorityRefusal(
          "\"%s\" under \"%s\" may mean that they have gone. Take out the rows of all who have, and name that column with --ignore-column"
              .formatted(
                  Ascii.truncate(StaffColumns.cell(row, unclear), 80, "..."),
                  sheet.headings().get(unclear)));
    }
    return false;
  }

  private Mark read(Kind kind, String cell) {
    String word = StaffColumns.key(cell);
    return switch (kind) {
      case IS_HERE -> mark(is(YES, word) || is(HERE, word), is(NO, word) || is(GONE, word));
      case MAY_HAVE_GONE -> mark(cell.isEmpty() || is(NO, word), false);
      case HAS_GONE -> mark(cell.isEmpty() || is(NO, word), is(YES, word) || is(GONE, word));
      case STATUS -> mark(cell.isEmpty() || is(HERE, word), is(GONE, word));
      case ACCOUNT_CONTROL -> {
        Integer flags = Ints.tryParse(cell);
        yield flags == null ? Mark.UNCLEAR : mark((flags & DISABLED_BIT) == 0, true);
      }
      // A day that has passed may be that of a contract which was since renewed.
      case LAST_DAY -> mark(word.isEmpty() || word.equals("never") || isToCome(cell), false);
      case OTHER -> mark(!is(GONE, word), false);
    };
  }

  /** Day and month are told apart only in an ISO date. In any other, the year must settle it. */
  private boolean isToCome(String day) {
    Matcher year = YEAR.matcher(day);
    return year.find() && year.group().compareTo(today.toString()) >= 0;
  }

  private static Mark mark(boolean stays, boolean gone) {
    return stays ? Mark.STAYS : gone ? Mark.GONE : Mark.UNCLEAR;
  }

  private static boolean is(Pattern words, String word) {
    return words.matcher(word).matches();
  }
}
