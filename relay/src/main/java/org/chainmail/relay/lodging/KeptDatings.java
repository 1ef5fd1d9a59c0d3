package org.chainmail.relay.lodging;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.relay.lodging.DatingFiles.Copy;
import org.chainmail.relay.lodging.DatingFiles.Place;
import org.chainmail.storage.Folder;
import org.chainmail.wire.witness.KeptDating;

/**
 * Signed datings of revocations, for a witness that lacks its own. Those that arrive together share
 * a file, and small files are merged. Thread-safe.
 */
final class KeptDatings {
  /** So many packs of about one size become one, until they are this large. */
  private static final int MERGED_AT_A_TIME = 8;

  private static final long LARGE_BYTES = 4 << 20;
  private static final int SINGLES_AT_A_TIME = 1024;

  private final DatingFiles files;
  private final Supplier<Level> level;
  private final ListMultimap<Hash, Place> byDevice = ArrayListMultimap.create();
  private final Map<String, List<Place>> singles = new TreeMap<>();
  private final Map<String, List<Place>> smallPacks = new TreeMap<>();
  private final Map<Long, Copy> unsaved = new LinkedHashMap<>();

  KeptDatings(Folder folder, Supplier<Level> level) {
    files = new DatingFiles(folder);
    this.level = level;
    files.list().forEach(this::add);
  }

  private void add(String file, List<Place> places) {
    places.forEach(place -> byDevice.put(place.device(), place));
    if (!DatingFiles.isPack(file)) {
      singles.put(file, places);
    } else if (bytesOf(places) < LARGE_BYTES) {
      smallPacks.put(file, places);
    }
  }

  /** It is durable after the next {@link #save}. Gives true if none was due before. */
  synchronized boolean keep(KeptDating dating) throws InvalidProtocolBufferException {
    Hash device = Protos.hash(KeptDating.Claims.parseFrom(dating.getClaims()).getDevice());
    Copy copy = new Copy(device, dating.toByteString());
    long check = copy.check();
    return byDevice.get(device).stream().noneMatch(place -> place.check() == check)
        && unsaved.put(check, copy) == null
        && unsaved.size() == 1;
  }

  synchronized void save() {
    List<Copy> copies = List.copyOf(unsaved.values());
    unsaved.clear();
    if (!copies.isEmpty()) {
      (mayPack() ? files.writePack(copies) : files.writeSingles(copies)).forEach(this::add);
    }
  }

  /** Release 0.6.0 reads only singles, and may be put back until then. */
  private boolean mayPack() {
    return level.get().isAtLeast(Level.FOUR);
  }

  /** A damaged one is passed over, since the other nodes keep the same. */
  synchronized List<KeptDating> of(Hash device) throws InvalidProtocolBufferException {
    List<KeptDating> datings = new ArrayList<>();
    List<Copy> copies = files.read(byDevice.get(device));
    unsaved.values().stream().filter(it -> it.device().equals(device)).forEach(copies::add);
    for (Copy copy : copies) {
      datings.add(KeptDating.parseFrom(copy.bytes()));
    }
    return datings;
  }

  /** Call it every second or so. */
  synchronized void mergeFiles() {
    if (!singles.isEmpty() && mayPack()) {
      merge(singles, singles.keySet().stream().limit(SINGLES_AT_A_TIME).toList());
    }
    ListMultimap<Integer, String> bySize = ArrayListMultimap.create();
    smallPacks.forEach((file, places) -> bySize.put(sizeClassOf(places), file));
    for (int size : bySize.keySet()) {
      if (bySize.get(size).size() >= MERGED_AT_A_TIME) {
        merge(smallPacks, asManyAsFit(bySize.get(size)));
      }
    }
  }

  private List<String> asManyAsFit(List<String> packs) {
    List<String> taken = new ArrayList<>();
    for (long bytes = 0; taken.size() < packs.size() && bytes < LARGE_BYTES; ) {
      taken.add(packs.get(taken.size()));
      bytes += bytesOf(smallPacks.getOrDefault(taken.getLast(), List.of()));
    }
    return taken;
  }

  /** Each is eight times the last. */
  private static int sizeClassOf(List<Place> places) {
    return Long.numberOfLeadingZeros(bytesOf(places)) / 3;
  }

  private static long bytesOf(List<Place> places) {
    return places.stream().mapToLong(Place::length).sum();
  }

  /** A crash may leave copies in both, of which one is then read. */
  private void merge(Map<String, List<Place>> kind, List<String> merged) {
    List<Place> places =
        merged.stream().flatMap(file -> kind.getOrDefault(file, List.of()).stream()).toList();
    Map<String, List<Place>> pack = files.writePack(files.read(places));
    Set<Place> gone = new HashSet<>(places);
    places.stream()
        .map(Place::device)
        .distinct()
        .forEach(device -> byDevice.get(device).removeIf(gone::contains));
    merged.forEach(kind::remove);
    pack.forEach(this::add);
    merged.forEach(files::delete);
  }
}
