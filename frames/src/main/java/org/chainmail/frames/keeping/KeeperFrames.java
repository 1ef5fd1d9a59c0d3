package org.chainmail.frames.keeping;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.frames.keeping.Word.Entry;
import org.chainmail.frames.keeping.Word.Mark;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.witness.KeeperRequest;
import org.chainmail.wire.witness.LogMark;
import org.chainmail.wire.witness.SignedWord;

/** How a {@link Word} passes between a node and a keeper. */
public final class KeeperFrames {
  private static final ByteString MARK = ByteString.copyFrom(new byte[] {(byte) 252});

  private KeeperFrames() {}

  public static byte[] encode(KeeperRequest request) {
    return MARK.concat(request.toByteString()).toByteArray();
  }

  public static boolean isRequest(ByteString frame) {
    return frame.startsWith(MARK);
  }

  /** Shares the frame's bytes. */
  public static KeeperRequest decode(ByteString frame) {
    return parse(KeeperRequest.parser(), frame.substring(MARK.size()));
  }

  public static SignedWord.Claims claimsOf(SignedWord signed) {
    return parse(SignedWord.Claims.parser(), signed.getClaims());
  }

  private static <T> T parse(Parser<T> parser, ByteString bytes) {
    CodedInputStream in = bytes.newCodedInput();
    in.enableAliasing(true);
    try {
      return parser.parseFrom(in);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("a word for a keeper is malformed: " + e.getMessage());
    }
  }

  /** Takes one command for each of the tail. */
  public static Word wordOf(SignedWord.Claims claims, List<ByteString> commands) {
    List<Entry> tail = new ArrayList<>();
    for (int i = 0; i < claims.getTailCount(); i++) {
      tail.add(new Entry(mark(claims.getTail(i).getMark()), commands.get(i)));
    }
    Map<String, Mark> former = new HashMap<>();
    claims.getFormerLeadersMap().forEach((node, end) -> former.put(node, mark(end)));
    return new Word(claims.getBallot(), mark(claims.getCommitted()), tail, former);
  }

  public static Mark mark(LogMark mark) {
    return new Mark(mark.getTerm(), mark.getIndex(), mark.getChecksum());
  }

  public static LogMark mark(Mark mark) {
    return LogMark.newBuilder()
        .setTerm(mark.term())
        .setIndex(mark.index())
        .setChecksum(mark.checksum())
        .build();
  }
}
