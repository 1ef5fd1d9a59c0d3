package org.chainmail.client.content;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32;
import org.apache.commons.imaging.bytesource.ByteSource;
import org.apache.commons.imaging.formats.jpeg.JpegConstants;
import org.apache.commons.imaging.formats.jpeg.JpegUtils;
import org.chainmail.protocol.MalformedException;

/**
 * Removes what a photo holds besides its picture: position, time, owner, comments, thumbnails, and
 * the further pictures or film that phones append. Only the parts that draw it are kept, with its
 * orientation and colour profile, and no pixel is encoded again. The bytes decide what a file is,
 * not its name.
 */
final class Photos {
  private static final String END_OF_JPEG = "\u00ff\u00d9";
  private static final int JPEG_APP8 = 0xffe8;
  private static final int JPEG_LS_FRAME = 0xfff7;
  private static final int JPEG_LS_PARAMETERS = 0xfff8;
  private static final int JPEG_LS_EXTENDED_FRAME = 0xfff9;
  private static final int JFIF_WITHOUT_THUMBNAIL_BYTES = 14;
  private static final int PNG_SIGNATURE_BYTES = 8;
  private static final Set<String> PNG_KEPT =
      Set.of(
          "IHDR", "PLTE", "IDAT", "IEND", "tRNS", "gAMA", "cHRM", "sRGB", "iCCP", "cICP", "sBIT",
          "bKGD", "pHYs", "acTL", "fcTL", "fdAT");
  private static final int WEBP_HEADER_BYTES = 12;
  private static final Set<String> WEBP_KEPT =
      Set.of("VP8 ", "VP8L", "VP8X", "ALPH", "ANIM", "ANMF", "ICCP");
  private static final int WEBP_FLAGS_OFFSET = 20;
  private static final int WEBP_HAS_EXIF = 0x08;
  private static final int WEBP_HAS_XMP = 0x04;
  private static final Set<String> HEIF_BRANDS =
      Set.of(
          "heic", "heix", "heim", "heis", "hevc", "hevx", "mif1", "mif2", "msf1", "avif", "avis");
  private static final String CANON_RAW = "crx ";
  private static final Set<String> BIG_TIFF = Set.of("II+\0\10\0\0\0", "MM\0+\0\10\0\0");
  private static final String OLYMPUS_RAW = "IIRO\10\0\0\0";

  private Photos() {}

  /**
   * Any other file is given back as it is, unless a photo in it has a position.
   *
   * @throws MalformedException for a photo or video that cannot be cleaned
   */
  static byte[] withoutMetadata(byte[] file) {
    if (Films.hidesPosition(file)) {
      throw new MalformedException(
          "this video records where it was taken; export it without its location, and send that");
    }
    try {
      if (holds(file, 0, "\u00ff\u00d8\u00ff")) {
        return jpeg(file);
      }
      if (holds(file, 0, "\u0089PNG\r\n")) {
        return png(file);
      }
      if (holds(file, 0, "RIFF") && holds(file, 8, "WEBP")) {
        return webp(file);
      }
      if (holds(file, 0, "GIF87a") || holds(file, 0, "GIF89a")) {
        return Films.gif(file);
      }
      if (Films.isInBoxes(file) && !isHeif(file) && !holds(file, 8, CANON_RAW)) {
        return Films.boxes(file);
      }
    } catch (Films.CompressedHeader _) {
      throw new MalformedException(
          "this video's header is compressed and can hide where it was taken; export it as MP4");
    } catch (IOException | RuntimeException e) {
      throw new MalformedException(
          "this photo or video is damaged, so its hidden details cannot be removed; save it again");
    }
    if (mayHidePosition(file)) {
      throw new MalformedException(
          "a photo of this kind can hide where it was taken; save it as JPEG or PNG, and send that");
    }
    if (Exif.embedsPosition(file) || (contains(file, "<x:xmpmeta") && Xmp.hasPosition(file))) {
      throw new MalformedException(
          "a photo in this file records where it was taken; send it as a JPEG, or remove its location");
    }
    return file;
  }

  /** For the kinds that cannot be rewritten here: HEIF, AVIF, TIFF and cameras' raw files. */
  private static boolean mayHidePosition(byte[] file) {
    if (holds(file, 4, "ftyp")) {
      return !isHeif(file) || contains(file, "Exif") || contains(file, "application/rdf+xml");
    }
    if (holds(file, 0, OLYMPUS_RAW) || BIG_TIFF.stream().anyMatch(it -> holds(file, 0, it))) {
      return true;
    }
    return (holds(file, 0, "II*\0") || holds(file, 0, "MM\0*"))
        && (Exif.hasPosition(file) || Xmp.hasPosition(file));
  }

  private static boolean isHeif(byte[] file) {
    return HEIF_BRANDS.stream().anyMatch(brand -> holds(file, 8, brand));
  }

  private static byte[] jpeg(byte[] file) throws IOException {
    JpegCopy copy = new JpegCopy();
    copy.out.write(file, 0, 2);
    new JpegUtils().traverseJfif(ByteSource.array(file), copy);
    return copy.out.toByteArray();
  }

  private static final class JpegCopy implements JpegUtils.Visitor {
    final ByteArrayOutputStream out = new ByteArrayOutputStream();

    @Override
    public boolean visitSegment(
        int marker, byte[] markerBytes, int length, byte[] lengthBytes, byte[] data) {
      if (marker == JpegConstants.JPEG_APP1_MARKER && holds(data, 0, Exif.PREFIX)) {
        Exif.orientationOnly(data)
            .ifPresent(tiff -> write(markerBytes, Bytes.concat(bytes(Exif.PREFIX), tiff)));
      } else if (draws(marker, data)) {
        write(markerBytes, data);
      }
      return true;
    }

    private static boolean draws(int marker, byte[] data) {
      return switch (marker) {
        case JpegConstants.JFIF_MARKER ->
            holds(data, 0, "JFIF") && data.length == JFIF_WITHOUT_THUMBNAIL_BYTES;
        case JpegConstants.JPEG_APP2_MARKER -> holds(data, 0, "ICC_PROFILE");
        case JpegConstants.JPEG_APP14_MARKER -> holds(data, 0, "Adobe");
        case JPEG_APP8 -> holds(data, 0, "mrfx"); // A transform of JPEG-LS's colours.
        case JPEG_LS_FRAME, JPEG_LS_PARAMETERS, JPEG_LS_EXTENDED_FRAME -> true;
        default -> marker < JpegConstants.JFIF_MARKER;
      };
    }

    private void write(byte[] markerBytes, byte[] data) {
      out.writeBytes(markerBytes);
      out.write(Ints.toByteArray(data.length + 2), 2, 2);
      out.writeBytes(data);
    }

    @Override
    public boolean beginSos() {
      return true;
    }

    @Override
    public void visitSos(int marker, byte[] markerBytes, byte[] scans) {
      ByteBuffer in = ByteBuffer.wrap(Bytes.concat(markerBytes, scans));
      // A progressive picture has several scans, and any segment may lie between two of them.
      while (in.hasRemaining() && !holds(in.array(), in.position(), END_OF_JPEG)) {
        if (startsSegment(in)) {
          byte[] next = take(in, 2);
          byte[] data = take(in, in.getChar() - 2);
          if (draws(0xff00 | Byte.toUnsignedInt(next[1]), data)) {
            write(next, data);
          }
        } else {
          out.write(in.get());
        }
      }
      out.writeBytes(take(in, Math.min(in.remaining(), END_OF_JPEG.length())));
    }

    /** Within a scan, 0xff comes only before a zero, another 0xff or a restart marker. */
    private static boolean startsSegment(ByteBuffer in) {
      int marker = in.remaining() < 2 ? 0 : in.getChar(in.position());
      return marker >= JpegConstants.SOF0_MARKER
          && marker != 0xffff
          && (marker < JpegConstants.RST0_MARKER || marker > JpegConstants.RST7_MARKER);
    }
  }

  /** A chunk is its data's length, a type, the data and a checksum. */
  private static byte[] png(byte[] file) {
    ByteArrayOutputStream out = new ByteArrayOutputStream(file.length);
    out.write(file, 0, PNG_SIGNATURE_BYTES);
    ByteBuffer in = ByteBuffer.wrap(file).position(PNG_SIGNATURE_BYTES);
    for (String type = ""; !type.equals("IEND"); ) {
      int start = in.position();
      int length = in.getInt();
      type = new String(take(in, 4), ISO_8859_1);
      byte[] data = take(in, length);
      in.getInt();
      if (PNG_KEPT.contains(type)) {
        out.write(file, start, in.position() - start);
      } else if (type.equals("eXIf")) {
        Exif.orientationOnly(data).map(Photos::pngExifChunk).ifPresent(out::writeBytes);
      }
    }
    return out.toByteArray();
  }

  private static byte[] pngExifChunk(byte[] tiff) {
    byte[] checked = Bytes.concat(bytes("eXIf"), tiff);
    CRC32 checksum = new CRC32();
    checksum.update(checked);
    return Bytes.concat(
        Ints.toByteArray(tiff.length), checked, Ints.toByteArray((int) checksum.getValue()));
  }

  /** A chunk is a type, its data's length, and the data padded to an even length. */
  private static byte[] webp(byte[] file) {
    ByteBuffer in = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
    in.limit(8 + in.getInt(4));
    ByteArrayOutputStream out = new ByteArrayOutputStream(file.length);
    out.writeBytes(take(in, WEBP_HEADER_BYTES));
    int dropped = WEBP_HAS_EXIF | WEBP_HAS_XMP;
    while (in.hasRemaining()) {
      String type = new String(take(in, 4), ISO_8859_1);
      byte[] data = take(in, in.getInt());
      take(in, Math.min(data.length % 2, in.remaining()));
      Optional<byte[]> kept =
          type.equals("EXIF")
              ? Exif.orientationOnly(data)
              : Optional.of(data).filter(_ -> WEBP_KEPT.contains(type));
      if (kept.isPresent()) {
        dropped &= type.equals("EXIF") ? ~WEBP_HAS_EXIF : ~0;
        out.writeBytes(bytes(type));
        out.writeBytes(Ints.toByteArray(Integer.reverseBytes(kept.get().length)));
        out.writeBytes(Arrays.copyOf(kept.get(), kept.get().length + kept.get().length % 2));
      }
    }
    byte[] clean = out.toByteArray();
    ByteBuffer.wrap(clean).order(ByteOrder.LITTLE_ENDIAN).putInt(4, clean.length - 8);
    if (holds(clean, WEBP_HEADER_BYTES, "VP8X")) {
      clean[WEBP_FLAGS_OFFSET] &= (byte) ~dropped;
    }
    return clean;
  }

  static byte[] take(ByteBuffer in, int length) {
    Objects.checkFromIndexSize(in.position(), length, in.limit()); // Before it is allocated.
    byte[] taken = new byte[length];
    in.get(taken);
    return taken;
  }

  static boolean holds(byte[] bytes, int offset, String text) {
    int end = offset + text.length();
    return end <= bytes.length && Arrays.equals(bytes, offset, end, bytes(text), 0, text.length());
  }

  static boolean contains(byte[] bytes, String text) {
    return Bytes.indexOf(bytes, bytes(text)) >= 0;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
