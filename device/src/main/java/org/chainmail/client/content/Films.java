package org.chainmail.client.content;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.chainmail.client.content.Photos.contains;
import static org.chainmail.client.content.Photos.holds;
import static org.chainmail.client.content.Photos.take;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Removes what a GIF or a video holds besides its pictures and sound. Nothing is encoded again. */
final class Films {
  private static final int GIF_SCREEN_FLAGS_OFFSET = 10;
  private static final int GIF_IMAGE = 0x2c;
  private static final int GIF_EXTENSION = 0x21;
  private static final int GIF_TRAILER = 0x3b;
  private static final int GIF_FRAME_CONTROL = 0xf9;
  private static final int GIF_APPLICATION = 0xff;

  /** The boxes of ISO/IEC 14496-12 and QuickTime that play a film, down to the parts of a track. */
  private static final Set<String> BOXES_KEPT =
      Set.of(
          "ftyp", "styp", "mdat", "moof", "mfra", "sidx", "mvhd", "mvex", "iods", "tkhd", "tref",
          "tapt", "edts", "mdia");

  /** Action cameras and drones record their path as a track, among the pictures. */
  private static final Set<String> PATH_TRACKS = Set.of("gpmd", "camm", "djmd", "rtmd");

  private static final long MOST_DESCRIPTION_BYTES = 16 * 1024;
  private static final int SAMPLE_FORMAT_OFFSET = 16;

  /** Old QuickTime packs the tracks in one box with the details that must go. */
  static final class CompressedHeader extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private Films() {}

  static byte[] gif(byte[] file) {
    ByteBuffer in = ByteBuffer.wrap(file).position(GIF_SCREEN_FLAGS_OFFSET);
    take(in, 2 + paletteBytes(in.get()));
    ByteArrayOutputStream out = new ByteArrayOutputStream(file.length);
    out.write(file, 0, in.position());
    while (in.hasRemaining() && file[in.position()] != GIF_TRAILER) {
      int start = in.position();
      if (skipGifBlock(file, in)) {
        out.write(file, start, in.position() - start);
      }
    }
    out.write(GIF_TRAILER);
    return out.toByteArray();
  }

  /** True if it draws, loops or gives the colour profile. */
  private static boolean skipGifBlock(byte[] file, ByteBuffer in) {
    int kind = in.get();
    boolean kept = true;
    if (kind == GIF_IMAGE) {
      take(in, 8);
      take(in, paletteBytes(in.get()) + 1);
    } else if (kind == GIF_EXTENSION) {
      int label = Byte.toUnsignedInt(in.get());
      kept =
          label == GIF_FRAME_CONTROL
              || (label == GIF_APPLICATION
                  && Stream.of("NETSCAPE2.0", "ICCRGBG1012")
                      .anyMatch(name -> holds(file, in.position() + 1, name)));
    } else {
      throw new IllegalArgumentException("a block of an unknown kind");
    }
    while (take(in, Byte.toUnsignedInt(in.get())).length > 0) {
      // Its data is in pieces, of which the last is empty.
    }
    return kept;
  }

  private static int paletteBytes(byte flags) {
    return flags < 0 ? 3 << ((flags & 7) + 1) : 0;
  }

  /** Old QuickTime has no box that names its kind, and begins with any other. */
  static boolean isInBoxes(byte[] file) {
    return holds(file, 4, "ftyp")
        || (Stream.of("moov", "mdat", "wide", "free", "skip", "pnot")
                .anyMatch(it -> holds(file, 4, it))
            && Integer.toUnsignedLong(ByteBuffer.wrap(file).getInt()) <= file.length
            && contains(file, "moov"));
  }

  /** MP4, MOV or 3GP. Other boxes are blanked where they stand, since tracks cite offsets. */
  static byte[] boxes(byte[] file) {
    byte[] clean = file.clone();
    if (!blank(clean, 0, clean.length, "moov")) {
      throw new IllegalArgumentException("it is no film, and may need the boxes that were blanked");
    }
    return clean;
  }

  /**
   * Goes into boxes of type {@code container} only, so that a file cannot nest without end. False
   * if there is none.
   */
  private static boolean blank(byte[] file, int from, int to, String container) {
    boolean found = false;
    ByteBuffer in = ByteBuffer.wrap(file, from, to - from);
    while (in.remaining() >= 8) {
      int start = in.position();
      long size = Integer.toUnsignedLong(in.getInt());
      String type = new String(take(in, 4), ISO_8859_1);
      int end = size == 0 ? to : Math.toIntExact(start + (size == 1 ? in.getLong() : size));
      Objects.checkFromToIndex(in.position(), end, to);
      if (type.equals("cmov")) {
        throw new CompressedHeader();
      } else if (type.equals(container)) {
        found = true;
        blank(file, in.position(), end, type.equals("moov") ? "trak" : "");
      } else if (!BOXES_KEPT.contains(type)) {
        System.arraycopy("free".getBytes(ISO_8859_1), 0, file, start + 4, 4);
        Arrays.fill(file, in.position(), end, (byte) 0);
      }
      in.position(end);
    }
    return found;
  }

  /**
   * Whether it holds a position that {@link #boxes} would leave, or is WebM or Matroska with one.
   */
  static boolean hidesPosition(byte[] file) {
    if (holds(file, 0, "\u001aE\u00df\u00a3")) {
      return contains(file, "LOCATION");
    }
    return isInBoxes(file)
        && IntStream.range(0, file.length)
            .filter(at -> file[at] == 's' && holds(file, at, "stsd"))
            .anyMatch(at -> describesPath(file, at));
  }

  /** Apple's tracks of metadata name their contents, which mostly hold no position. */
  private static boolean describesPath(byte[] file, int stsd) {
    int format = stsd + SAMPLE_FORMAT_OFFSET;
    if (!holds(file, format, "mebx")) {
      return PATH_TRACKS.stream().anyMatch(name -> holds(file, format, name));
    }
    long end = stsd + Integer.toUnsignedLong(ByteBuffer.wrap(file).getInt(stsd - Integer.BYTES));
    return IntStream.range(
            format, (int) Math.min(Math.min(file.length, end), format + MOST_DESCRIPTION_BYTES))
        .anyMatch(at -> holds(file, at, ".location."));
  }
}
