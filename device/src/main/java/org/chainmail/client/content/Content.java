package org.chainmail.client.content;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;

/**
 * What people say to each other: text, which may be urgent, cite an earlier message or carry a
 * file. Plain text travels as a plain text payload, so the simplest bot needs none of this. {@link
 * Posts} carries all else.
 *
 * @param extensions in the order of their names, each name once
 */
public record Content(
    String text,
    boolean urgent,
    Optional<Citation> cites,
    Optional<Attachment> file,
    Optional<Version> version,
    List<Extension> extensions) {

  static final Extension WITHDRAWN = Extension.of("withdrawn", new byte[0]).asCritical();

  /** Not critical, so a reader who makes nothing of it shows no patient, and no warning. */
  private static final Extension NO_PATIENT =
      Extension.of(Patient.EXTENSION, new byte[0]).asLasting();

  public Content {
    // Readers show a remark as a mark on its original, where anything else in it would go unseen.
    if (cites.filter(citation -> citation.kind().isRemark()).isPresent()
        && (!text.isEmpty()
            || urgent
            || file.isPresent()
            || extensions.stream().anyMatch(Extension::critical))) {
      throw new MalformedException(
          "a remark, such as an acknowledgement, holds nothing but its citation");
    }
    if (version.isPresent()
        && cites.filter(it -> it.kind() == Citation.Kind.CORRECTION).isEmpty()) {
      throw new MalformedException("only a correction is a version of another message");
    }
    if (!Comparators.isInStrictOrder(extensions, Comparator.comparing(Extension::name))) {
      throw new MalformedException("extensions come in the order of their names, each once");
    }
  }

  public Content(
      String text,
      boolean urgent,
      Optional<Citation> cites,
      Optional<Attachment> file,
      Optional<Version> version) {
    this(text, urgent, cites, file, version, List.of());
  }

  public Content(String text, boolean urgent, Optional<Citation> cites, Optional<Attachment> file) {
    this(text, urgent, cites, file, Optional.empty());
  }

  public static Content of(String text) {
    return new Content(text, false, Optional.empty(), Optional.empty());
  }

  public static Content acknowledging(Message urgent) {
    return of("").citing(Citation.of(Citation.Kind.ACKNOWLEDGEMENT, urgent));
  }

  /** Empty if the message is not readable, is of another type, or does not parse. */
  public static Optional<Content> in(Message message) {
    return message.content();
  }

  public static Optional<Content> in(Payload payload) {
    return Posts.isPost(payload) ? Posts.read(payload) : payload.text().map(Content::of);
  }

  /** Whether it is meant for people, unlike a program's own type, and yet cannot be read. */
  public static boolean isOfUnknownForm(Payload payload) {
    return Posts.isPost(payload) && in(payload).isEmpty();
  }

  /** The correction in a payload, if it has yet to be given its place among its versions. */
  public static Optional<Content> draftIn(Payload payload) {
    return versionIn(payload).filter(it -> it.version.orElseThrow().isDraft());
  }

  /** The correction in a payload, if it has a {@link Version}. Costs nothing for plain text. */
  public static Optional<Content> versionIn(Payload payload) {
    return Posts.isPost(payload)
        ? in(payload).filter(it -> it.version.isPresent())
        : Optional.empty();
  }

  /** The chunks of the file that a payload carries, if any. */
  public static List<Hash> chunksIn(Payload payload) {
    return Posts.isPost(payload)
        ? in(payload).flatMap(Content::file).map(Attachment::chunks).orElse(List.of())
        : List.of();
  }

  /** Asks every reader to acknowledge it. */
  public Content asUrgent() {
    return new Content(text, true, cites, file, version.map(Version::choosingUrgency), extensions);
  }

  /** Urgent until one reader takes it. It can be sent once the hospital is at level 4. */
  public Content asAlert(Alert terms) {
    return asUrgent().with(terms.toExtension());
  }

  /** In a conversation with a role these count for nothing, since one answer settles any call. */
  public Optional<Alert> alert() {
    return urgent ? Alert.in(this) : Optional.empty();
  }

  public Content citing(Citation citation) {
    return new Content(text, urgent, Optional.of(citation), file, Optional.empty(), extensions);
  }

  /**
   * In place of whichever version of the author's earlier message stands. It is urgent if that is,
   * so nobody misses it, and has that version's file and lasting extensions unless it is given
   * others.
   */
  public Content correcting(Message anyVersion) {
    Content earlier = anyVersion.content().orElse(of(""));
    Content kept =
        new Content(
            text,
            earlier.urgent,
            Optional.of(Citation.of(Citation.Kind.CORRECTION, anyVersion)),
            earlier.file,
            Optional.of(Version.after(anyVersion)),
            VersionLine.extensionsAfter(List.of(VersionLine.Said.of(earlier, 0)), extensions));
    Content correction = urgent ? kept.asUrgent() : kept;
    return file.map(correction::with).orElse(correction);
  }

  /** For sending again what was not saved. A correction then follows what has come since. */
  public Content writtenAnew() {
    return new Content(text, urgent, cites, file, version.map(Version::asDraft), extensions);
  }

  /** The version that it cites, if it is a correction. */
  public Optional<Citation> corrects() {
    return cites.filter(cited -> cited.kind() == Citation.Kind.CORRECTION);
  }

  /** What it replies to. A correction keeps that of its first version. */
  public Optional<Citation> answers() {
    return version
        .flatMap(Version::answers)
        .or(() -> cites.filter(cited -> cited.kind() == Citation.Kind.REPLY));
  }

  /** With a correction's citation as no more than a reply's. */
  public Content correctingNothing() {
    return corrects()
        .map(cited -> new Citation(Citation.Kind.REPLY, cited.index(), cited.hash()))
        .map(
            reply ->
                new Content(
                    text,
                    urgent,
                    Optional.of(reply),
                    file,
                    Optional.empty(),
                    extensions.stream().filter(it -> !it.equals(WITHDRAWN)).toList()))
        .orElse(this);
  }

  public Content with(Attachment attachment) {
    return new Content(
        text,
        urgent,
        cites,
        Optional.of(attachment),
        version.map(Version::choosingFile),
        extensions);
  }

  /** In place of any of the same name. It can be sent once the hospital is at level 2. */
  public Content with(Extension extension) {
    List<Extension> all = new ArrayList<>(extensions);
    all.removeIf(it -> it.name().equals(extension.name()));
    all.add(extension);
    all.sort(Comparator.comparing(Extension::name));
    return new Content(text, urgent, cites, file, version, List.copyOf(all));
  }

  public Optional<Extension> extension(String name) {
    return extensions.stream().filter(it -> it.name().equals(name)).findAny();
  }

  /** Whether it holds something that matters, and that this release cannot show. */
  public boolean isShownInPart() {
    return extensions.stream()
        .filter(it -> it.critical() && !it.equals(WITHDRAWN))
        .filter(it -> !it.name().equals(OtherReport.EXTENSION) || otherReports().isEmpty())
        .anyMatch(it -> !it.name().equals(Patient.EXTENSION) || patient().isEmpty());
  }

  /** It gets through to these members even if they have muted the conversation. */
  public Content mentioning(Collection<UserId> users) {
    return users.isEmpty() ? this : with(Mentions.of(users));
  }

  /** For a correction that has just this patient and these mentions, and keeps no others. */
  public Content taggedOnly(Optional<Patient> patient, Collection<UserId> users) {
    Content tagged =
        Mentions.of(users).equals(Mentions.of(mentioned())) ? this : with(Mentions.of(users));
    return patient.equals(patient())
        ? tagged
        : tagged.with(patient.map(Patient::toExtension).orElse(NO_PATIENT));
  }

  public List<UserId> mentioned() {
    return extension(Mentions.NAME).flatMap(Mentions::in).orElse(List.of());
  }

  public Content about(Patient patient) {
    return with(patient.toExtension());
  }

  /**
   * For a reply whose patient its author did not choose, but took from this version of a message.
   * Withdrawing that then takes the patient from the reply, unless the title names them anyway.
   */
  public Content inheritedFrom(Message answered, String title) {
    boolean isInherited =
        patient().isPresent()
            && patient().equals(answered.content().flatMap(Content::patient))
            && !patient().equals(Patient.inTitle(title));
    return isInherited ? with(PatientSource.behind(answered).toExtension()) : this;
  }

  /** Nothing but its patient, for a further file that goes with it. */
  public Content patientAlone() {
    return patient()
        .map(of("")::about)
        .map(
            tagged ->
                PatientSource.in(this).map(it -> tagged.with(it.toExtension())).orElse(tagged))
        .orElse(of(""));
  }

  /** It stays the choice of the version that inherited them, so readers can say why they went. */
  Content withPatientWithdrawn() {
    Optional<Long> chosenAt = extension(Patient.EXTENSION).flatMap(Extension::keptFrom);
    return with(chosenAt.map(NO_PATIENT::keptAfter).orElse(NO_PATIENT));
  }

  boolean hasPatientWithdrawn() {
    return PatientSource.in(this).isPresent() && patient().isEmpty();
  }

  /** Whether readers take a message to be about its conversation's patient. */
  public static boolean goesByTitle(Payload payload) {
    return in(payload)
        .filter(it -> it.isRemark() || it.corrects().isPresent() || it.patient().isPresent())
        .isEmpty();
  }

  public Optional<Patient> patient() {
    return extension(Patient.EXTENSION).flatMap(Patient::in);
  }

  /** Those that it lists itself. {@link Annotations#otherReportsOf} adds those posted later. */
  public List<OtherReport> otherReports() {
    return extension(OtherReport.EXTENSION).flatMap(OtherReport::in).orElse(List.of());
  }

  /** For a laboratory's report. Readers mark it with these, and each of these with it. */
  public Content listing(List<OtherReport> others) {
    return others.isEmpty() ? this : with(OtherReport.toExtension(others));
  }

  /**
   * A last version of the author's message, after which readers are shown none of the earlier ones.
   * It is urgent if the message is, since someone may be acting on that.
   */
  public static Content withdrawing(Message anyVersion) {
    return of("").with(WITHDRAWN).correcting(anyVersion).withoutFile();
  }

  /** True of a withdrawal, and of what readers are shown in place of the versions before it. */
  public boolean isWithdrawn() {
    return extensions.contains(WITHDRAWN);
  }

  Content withdrawn() {
    return new Content("", urgent, cites, Optional.empty(), version, List.of(WITHDRAWN));
  }

  /** For a correction that withdraws the file. */
  public Content withoutFile() {
    return new Content(
        text, urgent, cites, Optional.empty(), version.map(Version::choosingFile), extensions);
  }

  /**
   * For a correction whose file may never be saved, so that later ones have neither that nor the
   * one that it replaces.
   */
  public Content awaitingItsFile() {
    return new Content(
        text, urgent, cites, Optional.empty(), version.map(Version::choosingNoFileYet), extensions);
  }

  public boolean isAcknowledgement() {
    return cites.isPresent() && cites.get().kind() == Citation.Kind.ACKNOWLEDGEMENT;
  }

  /** Whether a person gives it as their answer to a call, and so must see what becomes of it. */
  public boolean isAnswer() {
    return isAcknowledgement()
        || cites
            .filter(it -> it.kind() == Citation.Kind.TAKEN || it.kind() == Citation.Kind.GIVEN_BACK)
            .isPresent();
  }

  /** Whether it only marks the message that it cites, as an acknowledgement does. */
  public boolean isRemark() {
    return cites.isPresent() && cites.get().kind().isRemark();
  }

  public static boolean isRemark(Payload payload) {
    return citationIn(payload).filter(cited -> cited.kind().isRemark()).isPresent();
  }

  /** Costs nothing for plain text. */
  public static Optional<Citation> citationIn(Payload payload) {
    return Posts.isPost(payload) ? in(payload).flatMap(Content::cites) : Optional.empty();
  }

  public <S> S sendTo(Carrier<S, ?, ?> conversation, SendOptions options) {
    return conversation.send(toPayload(), options);
  }

  public Payload toPayload() {
    boolean isPlain = !urgent && cites.isEmpty() && file.isEmpty() && extensions.isEmpty();
    return isPlain ? Payload.ofText(text) : Posts.write(this);
  }

  /** All of it as text, such as "[urgent] [corrects #12] 5 mg", for readers that show no more. */
  public String describe() {
    List<String> parts = new ArrayList<>();
    if (urgent) {
      parts.add("[urgent]");
    }
    Stream.concat(cites.stream(), version.flatMap(Version::answers).stream())
        .forEach(cited -> parts.add("[%s #%d]".formatted(verb(cited.kind()), cited.index())));
    if (isWithdrawn()) {
      parts.add("[withdrawn]");
    }
    patient().ifPresent(it -> parts.add(it.label()));
    file.ifPresent(it -> parts.add("[file %s, %d bytes]".formatted(it.name(), it.size())));
    if (!text.isEmpty()) {
      parts.add(text);
    }
    return String.join(" ", parts);
  }

  private static String verb(Citation.Kind kind) {
    return switch (kind) {
      case REPLY -> "replies to";
      case CORRECTION -> "corrects";
      case ACKNOWLEDGEMENT -> "acknowledges";
      case CANCELLED -> "had tried to cancel";
      case EXPIRED -> "had given up on";
      case ESCALATED -> "calls the backup to";
      case TAKEN -> "offers to take";
      case GIVEN_BACK -> "gives back";
    };
  }

  /** Leaves the text out, so that logs cannot leak it. */
  @Override
  public String toString() {
    return "content of " + text.length() + " characters";
  }

  /** Costs nothing for plain text. */
  public static boolean isAlert(Payload payload) {
    return Posts.isPost(payload) && in(payload).flatMap(Content::alert).isPresent();
  }

  public static boolean isUrgent(Payload payload) {
    return Posts.isPost(payload) && in(payload).filter(Content::urgent).isPresent();
  }
}
