package org.chainmail.web.worker;

import com.google.common.net.HostAndPort;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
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
 * One question to the authority from a browser that has no identity to show, at each address in
 * turn.
 */
final class GuestCall implements Channel.Listener {
  private static final int REPLY_MILLIS = 45_000;

  private final @Nullable Signer signer;
  private final Site site;
  private final byte[] question;
  private final Callback<AuthorityReply> answer;
  private final Iterator<HostAndPort> addresses;
  private @Nullable Channel channel;
  private int deadline;

  private GuestCall(
      @Nullable Signer signer, Site site, byte[] question, Callback<AuthorityReply> answer) {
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
    new GuestCall(signer, site, request.setRequest(1).build().toByteArray(), answer)
        .tryNext("its address is not set");
  }

  private void tryNext(String whyNot) {
    hangUp();
    if (addresses.hasNext()) {
      channel = new Channel(site, ServerRole.AUTHORITY, addresses.next(), signer, this);
      awaitReply();
    } else {
      answer.fail("the hospital's authority did not answer (" + whyNot + "); try again shortly");
    }
  }

  private void awaitReply() {
    Window.clearTimeout(deadline);
    deadline = Window.setTimeout(() -> tryNext("it took too long"), REPLY_MILLIS);
  }

  private void hangUp() {
    Window.clearTimeout(deadline);
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  public void onFirstBytes() {}

  @Override
  public void onPartOfFrame() {
    awaitReply();
  }

  @Override
  public void onOpen() {
    Objects.requireNonNull(channel).send(List.of(question));
  }

  @Override
  public void onFrame(byte[] frame) {
    AuthorityReply reply;
    try {
      reply = AuthorityReply.parseFrom(frame);
    } catch (InvalidProtocolBufferException e) {
      tryNext("its answer is damaged");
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
      answer.fail("this sign-in, or its spare key, has been revoked");
    } else if (why.reason() == Disconnect.Reason.EXPIRED && signer != null) {
      // This PC's clock is slow, and took the sign-in for one that can still be unlocked.
      hangUp();
      new GuestCall(null, site, question, answer).tryNext(why.detail());
    } else {
      tryNext(why.detail());
    }
  }
}
