package org.chainmail.connectors.http;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.connectors.pipe.Op;

/**
 * An operation as HTTP offers it. Requests are checked against this, and the OpenAPI document is
 * made from it. No route takes a path, since the caller is not the owner of this machine's files.
 *
 * @param scopes any one of which will do
 * @param takesKey whether doing it twice would differ from doing it once
 * @param answer the name of its schema
 */
record Route(
    Op op,
    List<String> scopes,
    boolean takesKey,
    String answer,
    List<String> required,
    List<String> optional,
    String summary) {

  static final String READ = "read";
  static final String SEND = "send";
  static final String MANAGE = "manage";
  static final String PREFIX = "/v1/";
  static final String OUTCOME = "Outcome";
  static final String ALERT = "Alert";

  private static final String WHERE = "conversation role";

  static final List<Route> ALL = Stream.of(Op.values()).flatMap(op -> of(op).stream()).toList();

  static final Map<String, Route> BY_PATH =
      ALL.stream().collect(Collectors.toUnmodifiableMap(Route::path, Function.identity()));

  private static Optional<Route> of(Op op) {
    Route base = new Route(op, List.of(), false, OUTCOME, List.of(), List.of(), "");
    Route alert = base.taking("index", WHERE).giving(ALERT);
    return Optional.ofNullable(
        switch (op) {
          case SEND ->
              base.keyed()
                  .taking(
                      "text",
                      "conversation role user urgent alert then after reply correct file_name file_data mention patient patient_number seen strict feed expiry")
                  .allowed(SEND, "Send a message, an alert or a file");
          case WITHDRAW ->
              base.keyed().taking("index", WHERE).allowed(SEND, "Withdraw one of your messages");
          case ACKNOWLEDGE ->
              base.taking("index", WHERE)
                  .allowed(SEND, "Acknowledge an urgent message or a notice");
          case ALERT -> alert.allowed(SEND + " " + READ, "Say who has an alert");
          case TAKE -> alert.allowed(SEND, "Take an alert");
          case GIVE_BACK -> alert.allowed(SEND, "Give back an alert that you took");
          case CALL_OFF -> alert.allowed(SEND, "End one of your alerts that nobody has taken");
          case REACHED ->
              base.taking("index", WHERE)
                  .giving("Reached")
                  .allowed(SEND + " " + READ, "Say how far an urgent message has got");
          case TEAM_CALL ->
              base.keyed()
                  .taking("text roles", "")
                  .giving("TeamCall")
                  .allowed(SEND, "Call several on-call roles. Repeat it to see who is coming");
          case POST_NOTICE ->
              base.keyed()
                  .taking("audience text", "")
                  .giving("Posted")
                  .allowed(SEND, "Post a notice to an audience");
          case COUNT_NOTICE ->
              base.taking("audience", "id")
                  .giving("NoticeCount")
                  .allowed(SEND + " " + READ, "Count a notice's readers");
          case SAVE ->
              base.taking("index", WHERE).giving("SavedFile").allowed(READ, "Get a message's file");
          case LIST -> base.giving("Conversations").allowed(READ, "List your conversations");
          case STATUS ->
              base.taking("", WHERE).giving("Status").allowed(READ, "Describe a conversation");
          case DUTY ->
              base.taking("user", "").giving("Duty").allowed(READ, "Say if someone is off duty");
          case FOUND ->
              base.keyed().taking("title", "add admin").allowed(MANAGE, "Start a conversation");
          case MEMBERS ->
              base.keyed()
                  .taking("", WHERE + " add remove admin")
                  .allowed(MANAGE, "Add and remove members");
          case TAG ->
              base.keyed()
                  .taking("", WHERE + " patient patient_number")
                  .allowed(MANAGE, "Say which patient a conversation is about, if any");
          case MUTE -> base.taking("", WHERE).giving("Muted").allowed(MANAGE, "Mute");
          case UNMUTE -> base.taking("", WHERE).giving("Muted").allowed(MANAGE, "Unmute");
          case OFF_DUTY ->
              base.taking("until", "cover").giving("Duty").allowed(MANAGE, "Go off duty");
          case ON_DUTY -> base.giving("Duty").allowed(MANAGE, "Come back on duty");
          case FOLLOW -> null; // Events and webhooks take its place.
        });
  }

  String path() {
    return PREFIX + op;
  }

  List<String> fields() {
    return Stream.concat(required.stream(), optional.stream()).toList();
  }

  private Route keyed() {
    return new Route(op, scopes, true, answer, required, optional, summary);
  }

  private Route taking(String needed, String others) {
    return new Route(op, scopes, takesKey, answer, words(needed), words(others), summary);
  }

  private Route giving(String schema) {
    return new Route(op, scopes, takesKey, schema, required, optional, summary);
  }

  private Route allowed(String anyOf, String what) {
    return new Route(op, words(anyOf), takesKey, answer, required, optional, what);
  }

  private static List<String> words(String text) {
    return Splitter.on(' ').omitEmptyStrings().splitToList(text);
  }
}
