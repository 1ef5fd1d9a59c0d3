package org.chainmail.consensus.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.bucket.Bucket;
import org.chainmail.consensus.backup.Editions.Edition;
import org.chainmail.consensus.backup.StoredBackup.Choice;
import org.chainmail.consensus.backup.StoredBackup.Take;
import org.chainmail.consensus.backup.format.PartList;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;

/** The authority's directory in a backup. An edition ends with a hash of all that it holds. */
final class StoredDirectory {
  private static final String EARLIER_EDITION =
      "a restore tries the next edition, if there is one. That may lack revocations: repeat them with 'chainmail authority revoke --repeated'";

  private record Ending(Edition edition, ByteString hash) {
    boolean isIn(byte[] directory) {
      int length = Math.toIntExact(edition.number());
      return length <= directory.length
          && ByteString.copyFrom(directory, length - hash.size(), hash.size()).equals(hash);
    }
  }

  private final Bucket bucket;
  private final Parts parts;
  private final List<Edition> longestFirst;

  /** Earlier editions may be another cluster's. */
  StoredDirectory(Bucket bucket, long sinceMillis) throws IOException {
    this.bucket = bucket;
    parts = DirectoryShipper.partsIn(bucket);
    longestFirst =
        DirectoryShipper.editionsIn(bucket).list().stream()
            .filter(it -> it.atMillis() >= sinceMillis)
            .sorted(Editions.BY_NUMBER.reversed())
            .toList();
    if (longestFirst.isEmpty()) {
      throw new BadObject(bucket + " lacks the authority's directory");
    }
  }

  /** Always to the end of its history, since an earlier edition would undo revocations. */
  byte[] read(Choice choice) throws IOException {
    Edition longest = longestFirst.getFirst();
    byte[] whole = read(longest);
    if (choice.take() == Take.LONGEST) {
      return whole;
    }
    List<Ending> endings = endings();
    List<Ending> others = notIn(whole, endings);
    if (others.isEmpty()) {
      return whole;
    }
    if (choice.take() == Take.ONLY) {
      throw new StoredBackup.TwoHistories(
          "the authority's directory", longest, others.getFirst().edition);
    }
    Ending newest =
        endings.stream()
            .filter(it -> it.edition.atMillis() < choice.beforeMillis())
            .max(Comparator.comparingLong(it -> it.edition.atMillis()))
            .orElseThrow(
                () -> new IOException(bucket + " holds no directory from before that time"));
    while (!newest.isIn(whole)) {
      whole = read(others.getFirst().edition);
      others = notIn(whole, others);
    }
    return whole;
  }

  private static List<Ending> notIn(byte[] directory, List<Ending> endings) {
    return endings.stream().filter(it -> !it.isIn(directory)).toList();
  }

  private List<Ending> endings() throws IOException {
    List<Ending> endings = new ArrayList<>();
    // Every store sends each edition, so the first and the last of a length stand for the rest.
    List<Edition> telling =
        Multimaps.index(longestFirst, Edition::number).asMap().values().stream()
            .flatMap(
                alike -> Stream.of(Iterables.get(alike, 0), Iterables.getLast(alike)).distinct())
            .toList();
    Fetching.forEach(telling, this::endingOf, it -> it.ifPresent(endings::add));
    return endings;
  }

  /** Empty for an edition that is damaged or has just expired, and so is no history to restore. */
  private Optional<Ending> endingOf(Edition edition) throws IOException {
    try {
      ByteString tail = ByteString.EMPTY;
      for (ByteString digest : partsOf(edition).reversed()) {
        if (tail.size() < Hash.BYTES) {
          tail = Protos.bytes(parts.get(digest)).concat(tail);
        }
      }
      byte[] hash = tail.substring(Math.max(0, tail.size() - Hash.BYTES)).toByteArray();
      return Optional.of(new Ending(edition, Protos.bytes(hash)));
    } catch (BadObject _) {
      return Optional.empty();
    }
  }

  private byte[] read(Edition edition) throws IOException {
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    List<ByteString> digests;
    try {
      digests = partsOf(edition);
    } catch (BadObject e) {
      throw new BadObject("%s. Without it, %s".formatted(e.getMessage(), EARLIER_EDITION));
    }
    try {
      Fetching.forEach(digests, parts::get, whole::writeBytes);
    } catch (BadObject e) {
      throw new BadObject(
          "%s. The authority cannot be restored from this edition of its directory without that part. Only if no server has a copy of the directory, move the objects %s* out of the backup. Then %s"
              .formatted(e.getMessage(), edition.keyWithoutTime(), EARLIER_EDITION));
    }
    return whole.toByteArray();
  }

  private List<ByteString> partsOf(Edition edition) throws IOException {
    return Fetching.message(bucket, edition.key(), PartList.parser()).getDigestsList();
  }
}
