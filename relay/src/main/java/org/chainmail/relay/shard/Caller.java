package org.chainmail.relay.shard;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.FileAnswer;
import org.chainmail.relay.peer.FileRequest;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Reply;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/**
 * A device's connection, seen from the leader that its gateway forwarded a request to.
 *
 * @param unchecked whether the gateway left the signatures of the request's run to the leader
 * @param file present if the gateway carries the chunk to or from the bucket
 */
record Caller(
    Outlet outlet,
    String gateway,
    long session,
    Certificate device,
    int request,
    boolean unchecked,
    @Nullable FileRequest file) {
  /** A disk can outrun a link, so an answer that may be large is made only if it can leave. */
  Supplier<RelayFrame> ifRoom(Supplier<RelayFrame> answer) {
    return () -> {
      if (outlet.isFull(gateway)) {
        throw RequestRefused.busy("the link to this node is full");
      }
      return answer.get();
    };
  }

  /** Tells one device's connections apart. */
  long connection() {
    return Long.reverse(gateway.hashCode()) ^ session;
  }

  UserId user() {
    return device.subject();
  }

  void answerAboutFile(FileAnswer answer) {
    if (file == null) {
      answer(answer.getFrame());
      return;
    }
    FileAnswer.Builder own = answer.toBuilder().setTicket(file.getTicket());
    if (answer.hasFrame()) {
      own.getFrameBuilder().setRequest(request);
    }
    outlet.send(gateway, PeerMessage.newBuilder().setFileAnswer(own).build());
  }

  void answer(RelayFrame frame) {
    if (file != null) {
      answerAboutFile(FileAnswer.newBuilder().setFrame(frame).build());
      return;
    }
    RelayFrame numbered = frame.toBuilder().setRequest(request).build();
    Reply.Builder reply = Reply.newBuilder().setSession(session).addFrames(numbered.toByteString());
    if (frame.hasOffer()) {
      reply.setOffer(frame.getOffer());
    }
    if (onlyAsksForAnotherTry(frame)) {
      outlet.sendAtOnce(gateway, encode(reply));
    } else {
      outlet.send(gateway, encode(reply));
    }
  }

  private static boolean onlyAsksForAnotherTry(RelayFrame frame) {
    Failure failure = frame.hasRejected() ? frame.getRejected().getFailure() : frame.getFailure();
    return frame.hasOffer() || frame.hasRetry() || failure.getRetryAfterMs() > 0;
  }

  /** Sends frames that were pushed before, to this connection alone. */
  void replay(List<ByteString> frames) {
    if (!frames.isEmpty()) {
      outlet.send(gateway, encode(Reply.newBuilder().setSession(session).addAllFrames(frames)));
    }
  }

  private static PeerMessage encode(Reply.Builder reply) {
    return PeerMessage.newBuilder().setReply(reply).build();
  }
}
