package org.chainmail.device.link;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.client.NoAnswer;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Host;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;

/**
 * Questions to the authority. It is connected only while one is open. If the authority has several
 * hosts, questions move on from one that hangs up or falls silent.
 */
public final class AuthorityConnection implements Connector.Owner<AuthorityReply> {
  private static final long REPLY_SECONDS = 45;

  private static final long PING_MILLIS = 600;
  private static final int MOST_SILENT_PINGS = 2;
  private static final int MOST_MOVES = 6;

  /** No question has this number. */
  private static final int PING = 0;

  private static final int NUMBER_BITS = 20;

  private record Question(AuthorityRequest.Builder request, Callback<AuthorityReply> answer) {}

  private final RelayNodes nodes;
  private final Steps steps;
  private final Connector<AuthorityReply> connector;
  private final Task limit;
  private final Map<Integer, Question> open = new LinkedHashMap<>();
  private final Task watch;
  private int lastNumber;
  private int silentPings;
  private long pingMillis;
  private int moves;

  public AuthorityConnection(Host host, Steps steps, RelayNodes nodes) {
    this.nodes = nodes;
    this.steps = steps;
    connector = new Connector<>(ServerRole.AUTHORITY, host, steps, this);
    watch = steps.task(this::onQuiet);
    limit = steps.task(() -> failAll("the authority did not answer in " + REPLY_SECONDS + " s"));
  }

  /** A refusal is a failure, in the authority's words. */
  public void ask(AuthorityRequest.Builder request, Callback<AuthorityReply> answer) {
    if (addresses().isEmpty()) {
      answer.fail("the authority's address is not set");
      return;
    }
    long unique = (steps.wallMillis() << NUMBER_BITS) + ++lastNumber;
    Question question =
        new Question(
            request.build().toBuilder().setRequest(lastNumber).setQuestion(unique).setTurn(0),
            answer);
    open.put(lastNumber, question);
    awaitReply();
    if (connector.isOnline()) {
      send(question);
    }
    connector.resume();
    connector.dialIfDue();
  }

  private void send(Question question) {
    connector.send(question.request.build().toByteArray());
    question.request.setEarlierTries(question.request.getEarlierTries() + 1);
  }

  private void awaitReply() {
    limit.cancel();
    limit.in(REPLY_SECONDS * 1000);
  }

  private void onQuiet() {
    if (silentPings++ == 0) {
      connector.send(
          AuthorityRequest.newBuilder().setRequest(PING).setTime(true).build().toByteArray());
    }
    if (silentPings <= MOST_SILENT_PINGS) {
      watch.in(pingMillis);
    } else if (mayMove()) {
      connector.seekAnother();
      connector.dialIfDue();
    }
  }

  private void onHeard() {
    silentPings = 0;
    watch.cancel();
    if (addresses().size() > 1 && connector.isOnline()) {
      connector.stopSeeking();
      watch.in(pingMillis);
    }
  }

  private boolean mayMove() {
    return addresses().size() > 1 && moves++ < MOST_MOVES;
  }

  public void close() {
    watch.cancel();
    moves = 0;
    limit.cancel();
    connector.close("nothing is being asked");
  }

  @Override
  public List<HostAndPort> addresses() {
    return nodes.authority();
  }

  @Override
  public AuthorityReply parse(byte[] frame) throws IOException {
    return AuthorityReply.parseFrom(frame);
  }

  @Override
  public boolean isWaiting() {
    return true;
  }

  @Override
  public void onConnected(long handshakeMillis) {
    // More patient after each move, in case it is a long question that holds the ping up.
    pingMillis = (PING_MILLIS << (moves / 2)) + handshakeMillis / 4;
    onHeard();
    open.values().forEach(this::send);
  }

  @Override
  public void onFrame(AuthorityReply reply) {
    onHeard();
    if (reply.getRequest() == PING && reply.hasTimeMs()) {
      return;
    }
    moves = 0;
    Question question = open.remove(reply.getRequest());
    if (question == null) {
      throw new MalformedException("a reply answers no request");
    }
    if (reply.hasTakeTurn()) {
      question
          .request
          .setTurn(reply.getTakeTurn())
          .setEarlierTries(question.request.getEarlierTries() - 1);
      open.put(reply.getRequest(), question);
      send(question);
      return;
    }
    if (open.isEmpty()) {
      close();
    }
    if (reply.hasRefused()) {
      question.answer.fail(reply.getRefused());
    } else {
      question.answer.accept(reply);
    }
  }

  @Override
  public void onPartOfFrame() {
    onHeard();
    awaitReply();
  }

  @Override
  public void onDisconnected() {
    watch.cancel();
    if (!mayMove()) {
      onUnreachable();
    }
  }

  @Override
  public void onUnreachable() {
    failAll(
        "the hospital's authority server could not be asked ("
            + connector.problem().orElseThrow()
            + ")");
  }

  private void failAll(String why) {
    List<Question> lost = List.copyOf(open.values());
    open.clear();
    close();
    lost.forEach(question -> question.answer.fail(new NoAnswer(why)));
  }
}
