package org.chainmail.client.content;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.SendId;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/**
 * What later messages say about earlier ones: which were corrected, who acknowledged them, and
 * which went against their author's will. Messages may be added in any order, and the answers hold
 * for a message once all that follow it have been added. Thread-safe.
 */
public final class Annotations {
  /**
   * Where a cited message lies, if a restore has come since.
   *
   * @param part empty if this device lacks it
   */
  public record Elsewhere(Optional<ConversationId> part) {}

  /** A part that continues this one, with those of its members who can owe an answer. */
  public record LaterPart(ConversationId id, Map<UserId, Access.Member> members) {}

  /** Only its author can mark a report. */
  private record Report(UserId author, Hash hash) {}

  private final Corrections corrections;
  private final SetMultimap<Report, OtherReport> laterReports = HashMultimap.create();
  private final Function<Citation, Optional<Elsewhere>> elsewhere;
  private final ListMultimap<Citation, Message> remarks = ArrayListMultimap.create();

  /** With every correction that may keep the urgency of a version that it did not know of. */
  private final NavigableMap<Long, Message> mayBeUrgent = new TreeMap<>();

  private final NavigableMap<Long, MembershipChange> changes = new TreeMap<>();
  private final Memberships later = new Memberships();
  private Map<UserId, Access.Member> members = Map.of();
  private long oldThrough = -1;
  private long knownToSuccessor = Long.MAX_VALUE;
  private Optional<Duty> duty = Optional.empty();
  private List<SendId> backupsUnsent = List.of();
  private Set<UserId> services = Set.of();
  private long nowMillis;

  /** Any of them may take an alert. */
  private final Set<Place> locked = new HashSet<>();

  /** {@code messageAt} finds the originals of corrections, wherever they lie. */
  public Annotations(LongFunction<Optional<Message>> messageAt) {
    this(
        new Corrections(List.of(), cited -> messageAt.apply(cited.index())), _ -> Optional.empty());
  }

  public Annotations(Corrections corrections, Function<Citation, Optional<Elsewhere>> elsewhere) {
    this.corrections = corrections;
    this.elsewhere = elsewhere;
  }

  public synchronized void add(Message message) {
    if (message.disowned()) {
      return;
    }
    Content content = message.content().orElse(Content.of(""));
    if (content.isRemark()) {
      remarks.put(content.cites().orElseThrow(), message);
    } else if (content.urgent() || content.version().isPresent()) {
      mayBeUrgent.put(message.index(), message);
    }
    takeIn(message);
  }

  /** Who was a member when decides who owes an answer. A records keeper never does. */
  public synchronized void add(MembershipChange change) {
    if (change.cause() != MembershipChange.Cause.RECORDS_POLICY) {
      changes.put(change.index(), change);
    }
  }

  /** The same, for a change in a later part. */
  public synchronized void addFromElsewhere(MembershipChange change) {
    if (change.cause() != MembershipChange.Cause.RECORDS_POLICY) {
      later.add(change);
    }
  }

  /** The oldest first. */
  public synchronized void setLaterParts(List<LaterPart> parts) {
    later.setParts(parts);
  }

  /** For a message that is not itself annotated: one from further back, or of another part. */
  public synchronized void addFromElsewhere(Message message) {
    Citation cited =
        message.content().flatMap(Content::cites).filter(_ -> !message.disowned()).orElse(null);
    if (cited != null && cited.kind().isRemark()) {
      remarks.put(cited, message);
    }
    takeIn(message);
  }

  private void takeIn(Message message) {
    if (message.legibility() == Message.Legibility.AWAITING_KEY) {
      locked.add(Place.of(message));
    }
    markWhatItLists(message);
    corrections.add(message);
  }

  private void markWhatItLists(Message lister) {
    for (OtherReport other : listedBy(lister)) {
      other
          .at()
          .filter(_ -> !lister.disowned())
          .map(at -> new Report(lister.author(), at.hash()))
          .ifPresent(report -> laterReports.put(report, other.turnedTo(lister)));
    }
  }

  private static List<OtherReport> listedBy(Message message) {
    return message.content().map(Content::otherReports).orElse(List.of());
  }

  /** The other reports of a laboratory's order, whether they came before this one or after. */
  public synchronized List<OtherReport> otherReportsOf(Message message) {
    return OtherReport.merged(
        listedBy(message), laterReports.get(new Report(message.author(), message.hash())));
  }

  /** For a message that may be a version of those that are annotated. */
  public synchronized void addIfVersion(Message message) {
    corrections.add(message);
  }

  /** See {@link Corrections#setLastUnread}. */
  public synchronized void setLastUnread(Optional<Place> lastUnread) {
    corrections.setLastUnread(lastUnread);
  }

  /** See {@link Corrections#needs}. */
  public synchronized boolean needs(Place entry, Place since) {
    return corrections.needs(entry, since);
  }

  /**
   * Whether a call from an index on corrects one that is no later than an entry. That entry may
   * then say that the call had gone on to the backup, or been answered or taken.
   */
  public synchronized boolean hasCallBegunBy(Place entry, long since, boolean isWithRole) {
    return mayBeUrgent.tailMap(since).values().stream()
        .filter(message -> corrections.mayBeginBy(message, entry) && isUrgent(message))
        .anyMatch(message -> isWithRole || termsOf(message).isPresent() || withdrawsAlert(message));
  }

  /** See {@link Corrections#hasUrgentVersion}. */
  public synchronized boolean hasUrgentVersion(Content correction, UserId author) {
    return corrections.hasUrgentVersion(correction, author);
  }

  /** See {@link Corrections#latest}. */
  public synchronized Latest latest(Message anyVersion, List<Content> unsent) {
    return corrections.latest(anyVersion, unsent);
  }

  /** Empty if the citation's index counts in this part. */
  public Optional<Elsewhere> whereElse(Citation cited) {
    return elsewhere.apply(cited);
  }

  /** Whether someone else took a former member out, as far as the changes that are known say. */
  public synchronized boolean wasRemoved(UserId user) {
    return Stream.concat(changes.values().stream(), later.changes().stream())
        .filter(change -> change.removed().contains(user))
        .reduce((_, last) -> last)
        .filter(change -> !change.sender().subject().equals(user))
        .isPresent();
  }

  /** See {@link Corrections#written}. */
  public synchronized Content written(
      Content draft, UserId author, List<Content> unsent, Place head, long nowMillis) {
    return corrections.written(draft, author, unsent, head, nowMillis);
  }

  /**
   * The successor was founded by a member who had this conversation through an index. True if that
   * is news.
   */
  public synchronized boolean onContinuedAfter(long index) {
    boolean isNews = knownToSuccessor != index;
    knownToSuccessor = index;
    return isNews;
  }

  /**
   * Whether it was handed back only after the ward had gone on from a restore, so that messages
   * which are shown after it may have been written without it.
   */
  public synchronized boolean returnedLate(Message message) {
    return message.index() > knownToSuccessor;
  }

  /** Sets the present members, and the last index that is over a shift old. */
  public synchronized void update(Map<UserId, Access.Member> members, long oldThrough) {
    update(members, oldThrough, Optional.empty());
  }

  /** The same, for a conversation that may be with an on-call role. */
  public synchronized void update(
      Map<UserId, Access.Member> members, long oldThrough, Optional<Duty> duty) {
    this.duty = duty;
    this.members = members;
    this.oldThrough = oldThrough;
  }

  /** The hospital's, by which an alert's time runs out. */
  public synchronized void setTime(long millis) {
    nowMillis = millis;
  }

  public synchronized boolean mayHoldCall() {
    return !mayBeUrgent.isEmpty();
  }

  /** The hospital's service accounts. True if that is news. */
  public synchronized boolean setServices(Set<UserId> services) {
    boolean isNews = !this.services.equals(services);
    this.services = services;
    return isNews;
  }

  /**
   * On the device of a role's backup, the sends that have not landed. A call that this device has
   * passed on to its own user calls them, even while the relay takes no remark to that effect.
   */
  public synchronized void setBackupsUnsent(List<SendId> sends) {
    backupsUnsent = sends;
  }

  /** The version that stands in its place. It may lie in another part, or before it. */
  public synchronized Optional<Message> successorOf(Message message) {
    return corrections.successorOf(message);
  }

  /** Whether it seems to stand, though a version that is not at hand may stand in its place. */
  public synchronized boolean mayBeCorrected(Message message) {
    return corrections.mayBeCorrected(message);
  }

  /**
   * A message as it is to be shown. A correction keeps the file and urgency of the version before
   * it, even one that its own device did not know of. One that is withdrawn says nothing.
   */
  public synchronized Message completed(Message message) {
    return corrections.completed(message);
  }

  /** For the hospital's records, which keep what has been withdrawn. */
  public synchronized Message asRecorded(Message message) {
    return corrections.asRecorded(message);
  }

  /** See {@link Corrections#withdrawalOf}. */
  public synchronized Optional<Message> withdrawalOf(Message message) {
    return corrections.withdrawalOf(message);
  }

  private boolean isUrgent(Message message) {
    return mayBeUrgent.containsKey(message.index())
        && completed(message).content().filter(Content::urgent).isPresent();
  }

  /** The version that a correction replaced. */
  public synchronized Optional<Message> predecessorOf(Message correction) {
    return corrections.predecessorOf(correction);
  }

  /** Cancelled or expired, if its author has said that it landed all the same. */
  public synchronized Optional<Citation.Kind> stopOf(Message message) {
    return Stream.of(Citation.Kind.CANCELLED, Citation.Kind.EXPIRED)
        .filter(
            kind ->
                remarks.get(Citation.of(kind, message)).stream()
                    .anyMatch(
                        remark ->
                            remark.author().equals(message.author())
                                && !isRefuted(remark, message)))
        .findFirst();
  }

  /** Its sender only lacked a receipt when its time ran out, and this device had it before then. */
  private static boolean isRefuted(Message remark, Message message) {
    return message.cameAtOnce()
        && remark.content().filter(ExpiryRemarks::allowedForArrival).isPresent();
  }

  public synchronized Acknowledgements acknowledgementsOf(Message message) {
    return callOf(message).answers();
  }

  /** The one place that decides whom a message calls. */
  public synchronized CallState callOf(Message message) {
    if (!isUrgent(message)) {
      return CallState.ended(Acknowledgements.NONE);
    }
    if (isOfAlert(message)) {
      return callOnAnyone(message);
    }
    if (successorOf(message).isPresent()) {
      return CallState.ended(
          Acknowledgements.ofAnyOne(message, answersTo(message), List.of(), List.of(), Set.of()));
    }
    CallState call = callsRole(message) ? callOn(duty.orElseThrow(), message) : callOnEach(message);
    return isCalledOff(message) ? CallState.ended(call.answers().calledOff()) : call;
  }

  private CallState callOnAnyone(Message message) {
    Optional<AlertState> alert = alertOf(message);
    boolean stands = successorOf(message).isEmpty();
    List<UserId> readers =
        answerers(message).stream()
            .filter(it -> stands && it.lasts() && !it.user().equals(message.author()))
            .map(Tenure::user)
            .toList();
    List<UserId> earlierTakers =
        Stream.concat(
                alert.stream().flatMap(it -> it.terms().earlierTakers().stream()),
                earlierVersions(message)
                    .flatMap(version -> alertOf(version).flatMap(AlertState::taking).stream())
                    .map(AlertState.Taking::user))
            .filter(_ -> !isCalledOff(message))
            .toList();
    return CallState.ofAlert(message, alert, answersTo(message), readers, earlierTakers);
  }

  /** Whether it is an alert, or withdraws one. */
  public synchronized boolean isOfAlert(Message message) {
    return termsOf(message).isPresent() || withdrawsAlert(message);
  }

  private boolean withdrawsAlert(Message message) {
    return message.content().filter(Content::isWithdrawn).isPresent()
        && predecessorOf(message).flatMap(this::termsOf).isPresent();
  }

  private Optional<Alert> termsOf(Message message) {
    // A version that has been withdrawn may be given as it is shown, with nothing in it.
    return asRecorded(message)
        .content()
        .flatMap(Content::alert)
        .or(() -> message.payload().flatMap(Content::in).flatMap(Content::alert))
        .filter(_ -> duty.isEmpty() && !message.disowned());
  }

  /** Empty unless it is an alert. */
  public synchronized Optional<AlertState> alertOf(Message message) {
    Optional<AlertState> state =
        termsOf(message).map(terms -> alertSince(message, terms, waitingSince(message)));
    if (state.isPresent() && successorOf(message).isPresent()) {
      return state.map(it -> it.at(AlertState.Stage.REPLACED));
    }
    return state.map(
        it ->
            it.taking().filter(won -> isLockedBetween(message, won.remark())).isPresent()
                ? it.at(AlertState.Stage.UNDECIDED)
                : it);
  }

  /** A correction starts no patience again, unless the version before it was taken. */
  private long waitingSince(Message alert) {
    long since = alert.newsSinceMillis();
    for (Message version : earlierVersions(alert).toList()) {
      AlertState before =
          termsOf(version)
              .map(it -> alertSince(version, it, version.newsSinceMillis()))
              .orElse(null);
      if (before == null || !before.isOpen()) {
        break;
      }
      since = Math.min(since, before.sinceMillis());
      if (before.givenBack().isPresent()) {
        break;
      }
    }
    return since;
  }

  private AlertState alertSince(Message alert, Alert terms, long sinceMillis) {
    List<Message> said =
        remarksOn(
            alert,
            Citation.Kind.TAKEN,
            Citation.Kind.GIVEN_BACK,
            Citation.Kind.ESCALATED,
            Citation.Kind.ACKNOWLEDGEMENT);
    return AlertState.of(alert, terms, said, sinceMillis, nowMillis);
  }

  private boolean isLockedBetween(Message first, Message last) {
    return locked.stream()
        .anyMatch(it -> later.isAfter(it, Place.of(first)) && later.isAfter(Place.of(last), it));
  }

  /** The newest first. */
  public synchronized Stream<Message> earlierVersions(Message message) {
    return Stream.iterate(
            predecessorOf(message), Optional::isPresent, it -> it.flatMap(this::predecessorOf))
        .map(Optional::orElseThrow);
  }

  private CallState callOnEach(Message message) {
    return callByName(
        Acknowledgements.of(
            message,
            answersTo(message),
            answerers(message),
            message.index() > oldThrough,
            answer -> later.positionOf(Place.of(answer))));
  }

  private List<Tenure> answerers(Message message) {
    List<Tenure> all =
        duty.isPresent()
            ? Tenure.all(Maps.filterValues(later.present(members), Access.Member::admin), List.of())
            : later.continuing(Tenure.all(members, changes.tailMap(message.index()).values()));
    // Nobody can phone a program. One is awaited only where no person could answer.
    List<Tenure> people = all.stream().filter(it -> !services.contains(it.user())).toList();
    boolean reachesPeople = people.stream().anyMatch(it -> !it.user().equals(message.author()));
    return reachesPeople ? people : all;
  }

  private static CallState callByName(Acknowledgements answers) {
    List<UserId> owing = answers.outstanding();
    return owing.isEmpty() && !answers.given().isEmpty()
        ? CallState.ended(answers)
        : new CallState(answers, owing, owing, Optional.empty(), false, false, Optional.empty());
  }

  private CallState callOn(Duty role, Message message) {
    Map<UserId, Access.Member> present = later.present(members);
    List<UserId> besides = role.alsoCalledBy(message.author(), present);
    // A holder who calls her own role would otherwise call nobody, for the whole of its patience.
    boolean escalated =
        isEscalated(message)
            || (besides.isEmpty() && role.firstCalled().equals(List.of(message.author())));
    List<UserId> called = new ArrayList<>(role.firstCalled());
    called.addAll(besides);
    called.addAll(escalated ? role.nextCalled() : List.of());
    List<UserId> bound = takersOfEarlierVersions(message);
    Acknowledgements answers =
        Acknowledgements.ofAnyOne(message, answersTo(message), called, bound, present.keySet());
    if (!answers.given().isEmpty()) {
      return callByName(answers);
    }
    List<UserId> owing = answers.outstanding();
    return new CallState(
        answers,
        owing.stream().filter(user -> besides.contains(user) || bound.contains(user)).toList(),
        owing.stream().filter(bound::contains).toList(),
        Optional.of(role.role()),
        escalated,
        false,
        Optional.empty());
  }

  /** They may be acting on words that no longer stand, whoever holds the role now. */
  private List<UserId> takersOfEarlierVersions(Message call) {
    Set<UserId> takers = new HashSet<>();
    earlierVersions(call)
        .forEach(version -> answersTo(version).forEach(answer -> takers.add(answer.author())));
    takers.remove(call.author());
    return List.copyOf(takers);
  }

  /** In order, with any of its author's. */
  private List<Message> answersTo(Message call) {
    return remarksOn(call, Citation.Kind.ACKNOWLEDGEMENT);
  }

  private List<Message> remarksOn(Message call, Citation.Kind... kinds) {
    return Stream.of(kinds)
        .flatMap(kind -> remarks.get(Citation.of(kind, call)).stream())
        .sorted(Comparator.comparingLong(answer -> later.positionOf(Place.of(answer))))
        .toList();
  }

  /**
   * Whether it has gone on from a role's holder to the backup, or corrects an unanswered call that
   * had.
   */
  public synchronized boolean isEscalated(Message message) {
    return versionsOfOneCall(message).stream().anyMatch(this::isPassedOn);
  }

  /** Those that share a role's patience, from this one back. Empty unless it calls a role. */
  public synchronized List<Message> versionsOfOneCall(Message message) {
    List<Message> versions = new ArrayList<>();
    for (Message version = callsRole(message) ? message : null; version != null; ) {
      versions.add(version);
      Message correction = version;
      version =
          predecessorOf(version)
              .filter(it -> it.content().filter(Content::urgent).isPresent())
              .filter(it -> !wasAnsweredBefore(it, correction))
              .orElse(null);
    }
    return versions;
  }

  private boolean isPassedOn(Message call) {
    Citation passing = Citation.of(Citation.Kind.ESCALATED, call);
    return remarks.containsKey(passing) || backupsUnsent.contains(passing.remarkId());
  }

  /** Whether its author acknowledged it, having reached people in another way. It is no answer. */
  public synchronized boolean isSettledByAuthor(Message call) {
    return termsOf(call).isEmpty()
        && answersTo(call).stream().anyMatch(answer -> answer.author().equals(call.author()));
  }

  /** A program that acknowledges all that it reads must not thereby end its own calls. */
  private boolean isCalledOff(Message call) {
    return answersTo(call).stream()
        .filter(answer -> answer.author().equals(call.author()))
        .flatMap(answer -> answer.content().stream())
        .anyMatch(own -> own.extensions().contains(CallState.REACHED));
  }

  /** False if the first answer settles it, or a correction has: the silent are then not listed. */
  synchronized boolean awaitsEveryone(Message call) {
    Acknowledgements answers = acknowledgementsOf(call);
    return successorOf(call).isEmpty()
        && (!callsRole(call) || answers.expected() > answers.given().size());
  }

  /** An answer that crosses a correction must not take that back from the backup. */
  private boolean wasAnsweredBefore(Message call, Message correction) {
    return answersTo(call).stream()
        .filter(answer -> !later.isAfter(Place.of(answer), Place.of(correction)))
        .anyMatch(answer -> !answer.author().equals(call.author()) || isCalledOff(call));
  }

  /**
   * The version that stands for an urgent message, unless an answer to a version on the way made a
   * later one a call of its own. So a correction starts no patience again.
   */
  public synchronized Optional<Message> unansweredAs(Message message) {
    Message standing = successorOf(message).orElse(message);
    boolean landedFirst =
        standing.conversation().equals(message.conversation())
            && standing.index() < message.index();
    for (Message version = standing; !landedFirst && !version.hash().equals(message.hash()); ) {
      Message correction = version;
      version = predecessorOf(version).orElse(message);
      if (wasAnsweredBefore(version, correction) || isPassedOn(version)) {
        return Optional.empty();
      }
    }
    return Optional.of(standing).filter(_ -> isUrgent(message));
  }

  /** Whether it is a call on a role of this shift that stands, and that only the holder has had. */
  public synchronized boolean awaitsHolder(Message message) {
    return callOf(message).role().isPresent()
        && !isEscalated(message)
        && message.index() > oldThrough;
  }

  /** Those who wrote to a role are the admins there. What the others write calls them instead. */
  private boolean callsRole(Message message) {
    Access.Member author = members.get(message.author());
    return duty.isPresent()
        && isUrgent(message)
        && (author == null ? !wasOnRota(message) : author.admin());
  }

  /**
   * For an author who is gone, and is not known to have been an admin: the rota dropped them, or
   * the role's caller is still here.
   */
  private boolean wasOnRota(Message message) {
    Collection<MembershipChange> since = changes.tailMap(message.index()).values();
    Optional<MembershipChange> removal =
        since.stream().filter(change -> change.removed().contains(message.author())).findFirst();
    if (removal.filter(it -> it.formerAdmins().contains(message.author())).isPresent()) {
      return false;
    }
    Set<UserId> seatedSince = new HashSet<>();
    since.forEach(change -> change.added().forEach(seat -> seatedSince.add(seat.user())));
    return removal.filter(it -> it.cause() == MembershipChange.Cause.ROTA).isPresent()
        || Maps.filterKeys(members, user -> !seatedSince.contains(user)).values().stream()
            .anyMatch(member -> member.admin() && member.admittedAt() == 0);
  }

  /** This shift's urgent messages that a user has yet to acknowledge, oldest first. */
  public synchronized List<Message> owedBy(UserId user) {
    return recentUrgent()
        .filter(message -> acknowledgementsOf(message).outstanding().contains(user))
        .toList();
  }

  /** A user's urgent messages of this shift that someone, or everyone, has yet to acknowledge. */
  public synchronized List<Message> awaitedBy(UserId user) {
    return recentUrgent()
        .filter(message -> message.author().equals(user) && !callOf(message).over())
        .toList();
  }

  private Stream<Message> recentUrgent() {
    return mayBeUrgent.tailMap(oldThrough, false).values().stream()
        .filter(this::isUrgent)
        .map(this::completed);
  }
}
