package org.chainmail.web.worker;

import com.google.common.net.HostAndPort;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.chainmail.client.text.Legible;
import org.chainmail.device.host.Callback;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.browser.Window;

/**
 * One question to the authority from a browser that has no identity to show. A host that is slow to
 * answer is not given up: the next is asked beside it, and the first answer counts.
 */
final class GuestCall {
  private static final int REPLY_MILLIS = 45_000;

  private static final int HEDGE_DIAL_MILLIS = 1000;
  private static final int HEDGE_REPLY_MILLIS = 3000;

  private final @Nullable Signer signer;
  private final Site site;
  private final AuthorityRequest question;
  private final Callback<AuthorityReply> answer;
  private final Iterator<HostAndPort> addresses;
  private final List<Attempt> attempts = new ArrayList<>();
  private int hedge;

  private GuestCall(
      @Nullable Signer signer,
      Site site,
      AuthorityRequest question,
      Callback<AuthorityReply> answer) {
    this.signer = signer;
    this.site = site;
    this.question = question;
    this.answer = answer;
    addresses = site.authority().iterator();
  }

  /** A refusal is a failure, in the authority's words. */
  static void ask(Site site, AuthorityRequest.Builder request, Callback<AuthorityReply> answer) {
    askAs(null, site, request, answer);
  }

  /** For a locked sign-in, which has an identity but no device yet. */
  static void askAs(
      @Nullable Signer signer,
      Site site,
      AuthorityRequest.Builder request,
      Callback<AuthorityReply> answer) {
    new GuestCall(signer, site, request.setRequest(1).build(), answer)
        .tryNext("its address is not set");
  }

  private void tryNext(String whyNot) {
    if (addresses.hasNext()) {
      attempts.add(new Attempt(addresses.next()));
      hedgeAfter(HEDGE_DIAL_MILLIS);
    } else if (attempts.isEmpty()) {
      hangUp();
      answer.fail("the hospital's authority did not answer (" + whyNot + "); try again shortly");
    }
  }

  private void hedgeAfter(int millis) {
    Window.clearTimeout(hedge);
    hedge = Window.setTimeout(() -> tryNext("it took too long"), millis);
  }

  private void hangUp() {
    Window.clearTimeout(hedge);
    List.copyOf(attempts).forEach(Attempt::end);
  }

  private final class Attempt implements Channel.Listener {
    private final Channel channel;
    private int deadline;

    Attempt(HostAndPort address) {
      channel = new Channel(site, ServerRole.AUTHORITY, address, signer, this);
      awaitReply();
    }

    private void awaitReply() {
      Window.clearTimeout(deadline);
      deadline = Window.setTimeout(() -> fail("it took too long"), REPLY_MILLIS);
    }

    private void end() {
      Window.clearTimeout(deadline);
      attempts.remove(this);
      channel.close();
    }

    private void fail(String why) {
      end();
      tryNext(why);
    }

    @Override
    public void onFirstBytes() {}

    @Override
    public void onPartOfFrame() {
      awaitReply();
    }

    @Override
    public void onOpen() {
      if (question.hasFinishSignIn()) { // The provider takes its code only once.
        Window.clearTimeout(hedge);
        List.copyOf(attempts).stream().filter(it -> !it.equals(this)).forEach(Attempt::end);
      } else {
        hedgeAfter(HEDGE_REPLY_MILLIS);
      }
      channel.send(List.of(question.toByteArray()));
    }

    @Override
    public void onFrame(byte[] frame) {
      AuthorityReply reply;
      try {
        reply = AuthorityReply.parseFrom(frame);
      } catch (InvalidProtocolBufferException e) {
        fail("its answer is damaged");
        return;
      }
      hangUp();
      if (reply.hasRefused()) {
        answer.fail(Legible.line(reply.getRefused()));
      } else {
        answer.accept(reply);
      }
    }

    @Override
    public void onClosed(Disconnect why) {
      if (why.reason() == Disconnect.Reason.REVOKED) {
        hangUp();
        answer.fail(
            "this sign-in, or its spare key, has been revoked. If it is the key, make a new one on"
                + " a device of your own, under \"You and your devices\"");
      } else if (why.reason() == Disconnect.Reason.EXPIRED && signer != null) {
        // This PC's clock is slow, and took the sign-in for one that can still be unlocked.
        hangUp();
        new GuestCall(null, site, question, answer).tryNext(why.detail());
      } else {
        fail(why.detail());
      }
    }
  }
}
