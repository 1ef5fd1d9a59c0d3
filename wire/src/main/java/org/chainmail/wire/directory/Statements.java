package org.chainmail.wire.directory;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Decree;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Listing;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.Trust;
import org.chainmail.wire.authority.Decreed;
import org.chainmail.wire.authority.DirectoryChange;

/** All that the authority has signed in a record of the directory. */
public final class Statements {
  private Statements() {}

  /** Has every one of them stand through a succession. */
  public static void bequeath(DirectoryChange record, Trust collector) {
    each(
        record.getCertificatesList(),
        Certificate::decode,
        it -> collector.certifies(it, it.role()));
    each(record.getRevocationsList(), Revocation::decode, it -> it.isAuthentic(collector));
    each(record.getListingsList(), Listing::decode, it -> it.isAuthentic(collector));
    Decreed decreed = record.getDecreed();
    each(
        List.of(decreed.getRecordsPolicy()),
        RecordsPolicy::decode,
        it -> it.isAuthentic(collector));
    each(decreed.getRestoreNoticesList(), RestoreNotice::decode, it -> it.isAuthentic(collector));
    each(decreed.getRotasList(), Rota::decode, it -> it.isAuthentic(collector));
    each(decreed.getHandoversList(), Handover::decode, it -> it.isAuthentic(collector));
  }

  static List<Decree> decreesIn(Decreed decreed) {
    List<Decree> found = new ArrayList<>();
    each(List.of(decreed.getRecordsPolicy()), RecordsPolicy::decode, found::add);
    each(decreed.getRotasList(), Rota::decode, found::add);
    return found;
  }

  private static <T> void each(
      List<ByteString> encoded, Function<byte[], T> decode, Consumer<T> check) {
    encoded.stream()
        .filter(it -> !it.isEmpty())
        .map(ByteString::toByteArray)
        .map(decode)
        .forEach(check);
  }
}
