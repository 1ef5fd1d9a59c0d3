package org.chainmail.authority;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.Handovers;
import org.chainmail.wire.authority.Signed;
import org.chainmail.wire.directory.DirectoryLog;
import org.jspecify.annotations.Nullable;

/** Where each role's handovers lie in the directory's file, which is too much to keep in memory. */
final class HandoverIndex {
  private static final int PAGE = 1000;

  private final ListMultimap<UserId, DirectoryLog.Position> positions = ArrayListMultimap.create();
  private DirectoryLog.@Nullable Position next;

  /** For every record in turn. A handover is a step of its own, and never the first. */
  void apply(DirectoryChange record, DirectoryLog.Position after) {
    for (ByteString encoded : record.getDecreed().getHandoversList()) {
      positions.put(
          Handover.decode(encoded.toByteArray()).request().role(), Objects.requireNonNull(next));
    }
    next = after;
  }

  /** Newest first. */
  Signed page(Handovers request, DirectoryLog log) throws IOException {
    List<DirectoryLog.Position> all = positions.get(new UserId(request.getRole()));
    int end = (int) Math.clamp(request.getBefore() - 1, 0, all.size());
    Signed.Builder page = Signed.newBuilder();
    for (DirectoryLog.Position at : all.subList(Math.max(0, end - PAGE), end).reversed()) {
      log.read(
          at,
          1,
          (change, _) ->
              page.addAllRecords(
                  DirectoryChange.parseFrom(change).getDecreed().getHandoversList()));
    }
    return page.build();
  }
}
