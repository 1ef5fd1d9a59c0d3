package org.chainmail.page;

import java.util.List;
import java.util.Locale;
import org.chainmail.client.Spans;
import org.chainmail.client.text.Legible;
import org.chainmail.device.content.MessageSearch;
import org.jspecify.annotations.Nullable;

/**
 * What the page is sent, as JSON. The page's types.d.ts mirrors and explains these. All text in
 * them has been through {@link Legible}.
 */
final class Shown {
  record Person(String user, String name, String title, String department, String reach) {}

  record Member(Person person, boolean admin, boolean unconfirmed, boolean keeper) {}

  record Excerpt(
      String conversation,
      long index,
      Person sender,
      String text,
      long at,
      boolean disowned,
      boolean withdrawn,
      @Nullable Patient patient,
      List<String> doubts,
      @Nullable Excerpt current) {}

  record Latest(
      Excerpt standing,
      String text,
      boolean urgent,
      @Nullable FileLabel file,
      @Nullable Patient patient,
      List<Person> mentions,
      boolean withdrawn,
      List<String> after,
      boolean settled) {}

  record Owed(Excerpt inline, boolean toTake) {}

  record Unanswered(
      Excerpt inline, int acknowledged, List<Person> outstanding, @Nullable Long phoneAt) {}

  record AlertTerms(long seconds, @Nullable String role) {}

  record Alert(
      AlertTerms inline,
      String stage,
      @Nullable Person taker,
      boolean onCall,
      long takenAt,
      boolean mayGiveBack,
      @Nullable Person givenBackBy,
      boolean passedOn,
      boolean roleFailed,
      long passOnAt,
      long phoneAt,
      List<Person> bound) {}

  record PhoneTest(String words, boolean over, boolean passed, boolean includesThisDevice) {}

  record Summary(
      String id,
      String title,
      String name,
      boolean direct,
      @Nullable String replacedBy,
      long head,
      long read,
      int unread,
      List<Spans.Span> unreadSpans,
      long unchecked,
      long activeAt,
      @Nullable Excerpt last,
      List<Owed> toAcknowledge,
      List<Unanswered> unanswered,
      long pending,
      long refused,
      long urgentUnsent,
      long went,
      long unknown,
      boolean alarm,
      @Nullable String hindrance,
      @Nullable Succession continues,
      @Nullable String goesOnIn,
      List<String> earlier,
      boolean quiet,
      boolean muted,
      int mentions,
      boolean left,
      @Nullable Channel notices,
      @Nullable Patient patient) {}

  record Channel(boolean mayPost, long acknowledged) {}

  record Board(String audience, String channel, int readers, List<Posted> recent) {}

  record Posted(String id, String text, long at) {}

  record NoticeCount(int readers, int unsent, int read, int acknowledged) {}

  record Patient(String name, String number) {}

  record Absence(Person person, long until, @Nullable Person cover) {}

  record Reach(Person person, String stage, String words) {}

  record TeamCall(String id, String text, long at, List<Leg> legs) {}

  record Leg(
      String role,
      @Nullable String conversation,
      long index,
      String text,
      List<Person> called,
      List<Person> coming,
      @Nullable String failure,
      List<Person> unwoken,
      boolean withdrawn) {}

  record Role(
      String id,
      String name,
      @Nullable Person holder,
      @Nullable Person backup,
      boolean ended,
      long handover,
      long since,
      int patience,
      List<Person> people) {}

  record Handover(
      long number, long at, @Nullable Person holder, @Nullable Person backup, Person signer) {}

  record Kept(String id, String title, List<Person> members, int memberCount, boolean held) {}

  record Findings(List<Kept> found, int more) {}

  record Succession(String conversation, String founder) {}

  record Standing(String state, long index, long at, List<Person> colleagues, long revocationsAt) {}

  record Outgoing(
      String id,
      String state,
      @Nullable String reason,
      String text,
      boolean urgent,
      @Nullable Patient patient,
      @Nullable Long acknowledges,
      @Nullable FileLabel file,
      boolean lacksFile,
      boolean awaitsFile,
      int percentSaved,
      @Nullable Long index,
      @Nullable String conversation,
      @Nullable String cites,
      boolean editable) {}

  record Unsent(
      boolean strict,
      List<Person> mentions,
      @Nullable String conversation,
      @Nullable Long index,
      @Nullable AlertTerms alert) {}

  record Draft(String key, String conversation, String contents, List<String> lackingFiles) {}

  record Drafts(int revision, List<Draft> all) {}

  record DraftChange(int revision, boolean kept) {}

  /** The members are left out for a page that has shown their tag. */
  record Detail(
      @Nullable List<Member> members,
      String membersTag,
      Standing standing,
      List<Outgoing> outgoing,
      List<String> waitingFor,
      List<String> cautions,
      List<String> rivals,
      long revision,
      @Nullable Role role,
      boolean held,
      boolean restored,
      @Nullable String earlier) {}

  record FileLabel(String name, long size, String type) {}

  record Citation(String kind, long index, boolean beforeRestore, @Nullable Excerpt original) {}

  record Crossing(int count, boolean atLeast, List<Excerpt> latest) {}

  record Caution(@Nullable String kind, @Nullable String note, @Nullable String brief) {}

  /** The last two are null if it is not in this conversation. */
  record OtherReport(
      String words, boolean warns, @Nullable String conversation, @Nullable Long index) {}

  record Body(
      boolean urgent,
      @Nullable FileLabel file,
      boolean fileStands,
      @Nullable Citation cites,
      @Nullable Citation answers,
      @Nullable Crossing crossed,
      @Nullable Excerpt current,
      List<Excerpt> acknowledgements,
      List<Person> outstanding,
      List<Person> departed,
      List<Person> removed,
      List<Person> excused,
      boolean owed,
      @Nullable Long arrivedAt,
      List<Caution> cautions,
      List<OtherReport> otherReports,
      boolean withdrawn,
      List<Person> mentions,
      @Nullable Patient patient,
      @Nullable Alert alert) {
    static Body withoutWords(List<Caution> cautions, boolean owed) {
      return new Body(
          owed, null, false, null, null, null, null, List.of(), List.of(), List.of(), List.of(),
          List.of(), owed, null, cautions, List.of(), false, List.of(), null, null);
    }
  }

  record Row(
      long index,
      String hash,
      String kind,
      Person sender,
      String text,
      long at,
      boolean disowned,
      Body inline) {}

  record Page(long from, long through, List<Row> rows, Detail detail) {}

  record Reader(Person person, List<Spans.Span> saw) {}

  record Notice(String id, String kind, String text, long at) {}

  record Update(
      Person me,
      boolean online,
      @Nullable String trouble,
      @Nullable String whyOffline,
      List<Notice> notices,
      long clockError,
      List<Summary> conversations,
      List<Summary> listed,
      int unlisted,
      int draftsRevision,
      List<Role> roles,
      boolean keepsRecords,
      int level,
      @Nullable Absence offDuty) {}

  record Hit(
      String conversation, Excerpt excerpt, List<MessageSearch.Match> marks, String sought) {}

  record LaterHits(List<Hit> hits, long through) {}

  record SearchResults(
      List<String> titles,
      List<Hit> hits,
      boolean complete,
      @Nullable String next,
      long unsearched,
      boolean behind,
      boolean offline) {}

  record OwnDevice(
      String id,
      String fingerprint,
      boolean current,
      String label,
      long enrolledAt,
      long lastUsedAt,
      boolean spareKey,
      boolean exposed) {}

  record SpareKey(int waiting, int replaced, int kept) {}

  record Recovery(int opened, int locked) {}

  record OwnDevices(List<OwnDevice> devices, boolean locked, @Nullable String problem) {}

  record Code(String text, List<String> qr) {}

  record Comparison(
      String verdict,
      long index,
      Code reply,
      boolean finished,
      Person colleague,
      String relation,
      String tone,
      String headline,
      String advice) {}

  private Shown() {}

  /** Such as "no-device". */
  static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
