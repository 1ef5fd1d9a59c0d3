package org.chainmail.client.content;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * Where one version of an {@link Alert} stands. But for the time, that follows from the ward's
 * order alone, so every reader names the same taker.
 *
 * @param taking the take that won. It stays once the alert is replaced
 * @param givenBack the last remark that opened it again
 * @param sinceMillis when the present wait for a taker began
 * @param copy the call on its role, if one has been made in that wait
 * @param roleFailed whether its sender's device has tried to make that call, and could not
 * @param released who was on call and had it, if {@code givenBack} was for them
 */
public record AlertState(
    Alert terms,
    Stage stage,
    Optional<Taking> taking,
    Optional<Message> givenBack,
    long sinceMillis,
    Optional<Place> copy,
    boolean roleFailed,
    Optional<Released> released) {

  public enum Stage {
    CALLING,
    /** It calls its role as well as the ward. */
    PASSED_ON,
    /** Its time is up, and its sender must phone. It still calls, and can still be taken. */
    PHONE,
    TAKEN,
    /** It is taken, but an entry that this device cannot read yet may have taken it first. */
    UNDECIDED,
    /** Its sender has reached someone in another way. */
    CALLED_OFF,
    /** By a correction, which is an alert in its place, or by a withdrawal. */
    REPLACED
  }

  /** A taker who is on call did not write the remark: the alert's author passed their answer on. */
  public record Taking(UserId user, Message remark) {
    public boolean isOnCall() {
      return !user.equals(remark.author());
    }

    /** Whoever passed an answer on may also take it back. */
    public boolean mayBeUndoneBy(UserId member) {
      return member.equals(user) || member.equals(remark.author());
    }
  }

  /**
   * They may be unable to read the ward, so they must be told beside the copy that they answered.
   */
  public record Released(UserId user, Place copy) {}

  public boolean isOpen() {
    return stage == Stage.CALLING || stage == Stage.PASSED_ON || stage == Stage.PHONE;
  }

  /** Who has it now. */
  public Optional<UserId> taker() {
    return taking.filter(_ -> stage == Stage.TAKEN).map(Taking::user);
  }

  public boolean isWith(UserId user) {
    return taker().filter(user::equals).isPresent();
  }

  public long passOnAtMillis() {
    return sinceMillis + terms.patience().toMillis();
  }

  public long phoneAtMillis() {
    boolean awaitsRole = terms.role().isPresent() && !roleFailed;
    return passOnAtMillis() + (awaitsRole ? terms.patience().toMillis() : 0);
  }

  /** Tells one wait for a taker from the next. 0 for the first. */
  public long round() {
    return givenBack.map(it -> it.hash().a() | 1).orElse(0L);
  }

  /** Such as "taken by ada". It holds nothing that a sender wrote. */
  public String describe() {
    String untaken =
        givenBack.map(it -> "given back by " + it.author() + ", and ").orElse("") + "NOT TAKEN";
    String failure = roleFailed ? ", and its on-call role could not be called" : "";
    return switch (stage) {
      case CALLING -> untaken + " yet" + failure;
      case PASSED_ON -> untaken + " in time, so its on-call role is called too";
      case PHONE -> untaken + " in time" + failure + ": its sender must PHONE";
      case TAKEN -> takenBy(taking.orElseThrow());
      case UNDECIDED -> "taken, but this device cannot tell yet by whom";
      case CALLED_OFF -> "its sender ended the call";
      case REPLACED -> taking.map(it -> "was " + takenBy(it)).orElse("was not taken");
    };
  }

  private static String takenBy(Taking taking) {
    return "taken by " + taking.user + (taking.isOnCall() ? ", who is on call" : "");
  }

  /** For JSON. */
  public Map<String, @Nullable Object> fields() {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("stage", stage.name().toLowerCase(Locale.ROOT));
    fields.put("taken_by", taker().map(UserId::name).orElse(null));
    fields.put("given_back_by", givenBack.map(it -> it.author().name()).orElse(null));
    fields.put("role", terms.role().orElse(null));
    fields.put("role_failed", roleFailed);
    fields.put("phone_at", isOpen() ? Instant.ofEpochMilli(phoneAtMillis()).toString() : null);
    return fields;
  }

  AlertState at(Stage other) {
    return new AlertState(terms, other, taking, givenBack, sinceMillis, copy, roleFailed, released);
  }

  /**
   * @param remarks all that cite it, in the ward's order
   * @param sinceMillis when it, or the untaken version that it corrects, began to call
   */
  static AlertState of(
      Message alert, Alert terms, List<Message> remarks, long sinceMillis, long nowMillis) {
    AlertState state = opened(terms, Optional.empty(), sinceMillis, Optional.empty());
    for (Message remark : remarks) {
      state = state.after(remark, remark.author().equals(alert.author()));
    }
    if (!state.isOpen()) {
      return state;
    }
    return state.at(
        nowMillis >= state.phoneAtMillis()
            ? Stage.PHONE
            : state.copy.isPresent() ? Stage.PASSED_ON : Stage.CALLING);
  }

  private static AlertState opened(
      Alert terms, Optional<Message> givenBack, long sinceMillis, Optional<Released> released) {
    return new AlertState(
        terms,
        Stage.CALLING,
        Optional.empty(),
        givenBack,
        sinceMillis,
        Optional.empty(),
        false,
        released);
  }

  private AlertState after(Message remark, boolean isAuthors) {
    Content said = remark.content().orElseThrow();
    return switch (said.cites().orElseThrow().kind()) {
      case TAKEN ->
          (isAuthors ? AlertRemarks.takerIn(said) : Optional.of(remark.author()))
              .filter(_ -> isOpen())
              .map(user -> takenAs(new Taking(user, remark)))
              .orElse(this);
      case GIVEN_BACK ->
          taking.filter(it -> it.mayBeUndoneBy(remark.author())).isPresent()
              ? opened(terms, Optional.of(remark), remark.newsSinceMillis(), takerOnCall())
              : this;
      case ESCALATED -> isAuthors && copy.isEmpty() ? passedOn(AlertRemarks.copyIn(said)) : this;
      case ACKNOWLEDGEMENT ->
          isAuthors && isOpen() && said.extensions().contains(CallState.REACHED)
              ? at(Stage.CALLED_OFF)
              : this;
      default -> this;
    };
  }

  private Optional<Released> takerOnCall() {
    return taking.filter(Taking::isOnCall).flatMap(it -> copy.map(at -> new Released(it.user, at)));
  }

  private AlertState takenAs(Taking first) {
    return new AlertState(
        terms, Stage.TAKEN, Optional.of(first), givenBack, sinceMillis, copy, roleFailed, released);
  }

  private AlertState passedOn(Optional<Place> call) {
    return new AlertState(
        terms, stage, taking, givenBack, sinceMillis, call, call.isEmpty(), released);
  }
}
