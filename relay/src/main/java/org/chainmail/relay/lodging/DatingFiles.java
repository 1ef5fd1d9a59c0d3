package org.chainmail.relay.lodging;

import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Folder;

/**
 * The files of {@link KeptDatings}. A single holds one copy, and is named by the device and the
 * copy's hash. A pack is named by its number and its count of copies, and lists each by itself, so
 * a damaged byte loses one. Not thread-safe.
 *
 * <pre>for each copy: device, the first u64 of its hash, u32 offset, u32 length; then the copies
 * </pre>
 */
final class DatingFiles {
  private static final Pattern SINGLE = Pattern.compile("([0-9a-f]{64})-([0-9a-f]{64})");
  private static final Pattern PACK = Pattern.compile("pack-(\\d{1,18})-(\\d{1,7})");
  private static final String DRAFT = "draft";
  private static final BaseEncoding HEX = BaseEncoding.base16().lowerCase();
  private static final int LISTING_BYTES = Hash.BYTES + Long.BYTES + 2 * Integer.BYTES;

  /** The length of a single. */
  private static final int WHOLE_FILE = Integer.MAX_VALUE;

  record Copy(Hash device, ByteString bytes) {
    private Hash digest() {
      return Hash.digest(bytes.toByteArray());
    }

    long check() {
      return Longs.fromByteArray(digest().bytes());
    }
  }

  record Place(Hash device, long check, String file, int offset, int length) {}

  private final Folder folder;
  private long lastPack;

  DatingFiles(Folder folder) {
    this.folder = folder;
  }

  static boolean isPack(String name) {
    return PACK.matcher(name).matches();
  }

  /** What each file holds. Call it first, and once. */
  Map<String, List<Place>> list() {
    Map<String, List<Place>> all = new TreeMap<>();
    for (String name : folder.names()) {
      Matcher single = SINGLE.matcher(name);
      Matcher pack = PACK.matcher(name);
      if (single.matches()) {
        Hash device = Hash.of(HEX.decode(single.group(1)));
        long check = Longs.fromByteArray(HEX.decode(single.group(2)));
        all.put(name, List.of(new Place(device, check, name, 0, WHOLE_FILE)));
      } else if (pack.matches()) {
        lastPack = Math.max(lastPack, Long.parseLong(pack.group(1)));
        all.put(name, listPack(name, Integer.parseInt(pack.group(2))));
      } else if (name.equals(DRAFT)) {
        folder.delete(name);
      }
    }
    return all;
  }

  private List<Place> listPack(String name, int count) {
    List<Place> places = new ArrayList<>();
    try (Folder.File file = folder.open(name)) {
      ByteBuffer in = file.read(0, count * LISTING_BYTES);
      while (in.remaining() >= LISTING_BYTES) {
        byte[] device = new byte[Hash.BYTES];
        in.get(device);
        places.add(new Place(Hash.of(device), in.getLong(), name, in.getInt(), in.getInt()));
      }
    }
    return places;
  }

  /** Leaves out what is damaged, and repeats. */
  List<Copy> read(List<Place> places) {
    List<Copy> copies = new ArrayList<>();
    Set<Long> found = new HashSet<>();
    for (Place place : places) {
      try (Folder.File file = folder.open(place.file)) {
        int length = (int) Math.clamp(place.length, 0, file.size());
        Copy copy =
            new Copy(
                place.device, ByteString.copyFrom(file.read(Math.max(0, place.offset), length)));
        if (copy.check() == place.check && found.add(place.check)) {
          copies.add(copy);
        }
      }
    }
    return copies;
  }

  Map<String, List<Place>> writeSingles(List<Copy> copies) {
    Map<String, List<Place>> written = new TreeMap<>();
    for (Copy copy : copies) {
      String name = HEX.encode(copy.device.bytes()) + "-" + HEX.encode(copy.digest().bytes());
      write(name, copy.bytes.asReadOnlyByteBuffer());
      written.put(name, List.of(new Place(copy.device, copy.check(), name, 0, WHOLE_FILE)));
    }
    folder.syncNames();
    return written;
  }

  Map<String, List<Place>> writePack(List<Copy> copies) {
    String name = "pack-" + ++lastPack + "-" + copies.size();
    int offset = copies.size() * LISTING_BYTES;
    ByteBuffer out =
        ByteBuffer.allocate(offset + copies.stream().mapToInt(it -> it.bytes.size()).sum());
    List<Place> places = new ArrayList<>();
    for (Copy copy : copies) {
      Place place = new Place(copy.device, copy.check(), name, offset, copy.bytes.size());
      out.put(place.device.bytes()).putLong(place.check).putInt(offset).putInt(place.length);
      places.add(place);
      offset += place.length;
    }
    copies.forEach(copy -> copy.bytes.copyTo(out));
    write(name, out.flip());
    folder.syncNames();
    return Map.of(name, places);
  }

  /** Under another name at first, or a torn file would pass for the copies that it lists. */
  private void write(String name, ByteBuffer bytes) {
    try (Folder.File file = folder.create(DRAFT)) {
      file.append(bytes);
      file.sync();
    } catch (RuntimeException e) {
      folder.names().stream().filter(DRAFT::equals).forEach(folder::delete); // Or none follows.
      throw e;
    }
    folder.rename(DRAFT, name);
  }

  void delete(String name) {
    folder.delete(name);
  }
}
