package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.chainmail.consensus.replica.LogMarks.Commit;
import org.chainmail.consensus.storage.PanelEntry;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Entry;
import org.chainmail.frames.keeping.Word.Mark;

/** The entries that one term's leader has sent, and not yet seen committed. For one thread. */
final class UncommittedTail {
  /** What follows is lodged once there is room, or once it is committed. */
  static final int MOST_BYTES = 1 << 20;

  private static final int MOST_ENTRIES = 256;

  /** Those that cannot have a mark yet. A configuration counts as empty. */
  private final NavigableMap<Long, ByteString> waiting = new TreeMap<>();

  private final Deque<Entry> marked = new ArrayDeque<>();
  private long markedThrough;
  private long markedBytes;

  void onSent(AppendEntriesRequest request) {
    long index = request.getPrevLogIndex();
    int from = 0;
    for (EntryMeta entry : request.getEntriesList()) {
      int to = from + (int) entry.getDataLen();
      if (++index > markedThrough && !waiting.containsKey(index)) {
        boolean isData = entry.getType() == EntryType.ENTRY_TYPE_DATA;
        ByteString shared = isData ? request.getData().substring(from, to) : ByteString.EMPTY;
        // JRaft reuses the request's buffer as soon as that follower has answered.
        waiting.put(index, ByteString.copyFrom(shared.asReadOnlyByteBuffer()));
      }
      from = to;
    }
  }

  /**
   * That commit's word, with as much of a tail as it may have. A tail ends before a change of
   * panel, since what follows is lodged with the new one.
   */
  Word after(Commit commit) {
    Word late = commit.word();
    while (!marked.isEmpty() && marked.element().mark().index() <= commit.index()) {
      markedBytes -= marked.remove().command().size();
    }
    markedThrough = Math.max(markedThrough, commit.index());
    waiting.headMap(markedThrough, true).clear();
    for (ByteString next = waiting.get(markedThrough + 1);
        next != null && markedBytes + next.size() <= MOST_BYTES && marked.size() < MOST_ENTRIES;
        next = waiting.get(markedThrough + 1)) {
      ByteBuffer bytes = next.asReadOnlyByteBuffer();
      if (PanelEntry.is(bytes)) {
        break;
      }
      waiting.remove(++markedThrough);
      if (!next.isEmpty()) {
        Mark before = marked.isEmpty() ? late.committed() : marked.getLast().mark();
        marked.add(new Entry(LogMarks.next(before, markedThrough, bytes), next));
        markedBytes += next.size();
      }
    }
    return new Word(late.ballot(), late.committed(), List.copyOf(marked), late.formerLeaders());
  }

  boolean holds(Mark mark) {
    return marked.stream().anyMatch(entry -> entry.mark().equals(mark));
  }
}
