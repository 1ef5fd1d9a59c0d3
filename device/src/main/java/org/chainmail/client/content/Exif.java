package org.chainmail.client.content;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.imaging.FormatCompliance;
import org.apache.commons.imaging.bytesource.ByteSource;
import org.apache.commons.imaging.formats.tiff.TiffContents;
import org.apache.commons.imaging.formats.tiff.TiffField;
import org.apache.commons.imaging.formats.tiff.TiffReader;
import org.apache.commons.imaging.formats.tiff.constants.ExifTagConstants;
import org.apache.commons.imaging.formats.tiff.constants.GpsTagConstants;
import org.apache.commons.imaging.formats.tiff.constants.TiffDirectoryConstants;
import org.apache.commons.imaging.formats.tiff.constants.TiffTagConstants;
import org.apache.commons.imaging.formats.tiff.write.TiffImageWriterLossy;
import org.apache.commons.imaging.formats.tiff.write.TiffOutputSet;

/** The block in which a camera describes a photo. It has the layout of a TIFF file. */
final class Exif {
  /** Always before it in a JPEG file, and sometimes in others. */
  static final String PREFIX = "Exif\0\0";

  /** In either byte order, with the first directory straight after. */
  private static final List<String> HEADERS = List.of("II*\0\10\0\0\0", "MM\0*\0\0\0\10");

  /** All that a JPEG file has room for. */
  private static final int MOST_BYTES = 64 * 1024;

  private static final int MOST_EMBEDDED = 4096;

  private Exif() {}

  /** A new block that says only which way up the photo is. Empty if this one does not say. */
  static Optional<byte[]> orientationOnly(byte[] block) {
    try {
      int start = Photos.holds(block, 0, PREFIX) ? PREFIX.length() : 0;
      TiffField orientation =
          read(Arrays.copyOfRange(block, start, block.length))
              .findField(TiffTagConstants.TIFF_TAG_ORIENTATION);
      if (orientation == null) {
        return Optional.empty();
      }
      TiffOutputSet kept = new TiffOutputSet();
      kept.getOrCreateRootDirectory()
          .add(TiffTagConstants.TIFF_TAG_ORIENTATION, (short) orientation.getIntValue());
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      new TiffImageWriterLossy(kept.byteOrder).write(out, kept);
      return Optional.of(out.toByteArray());
    } catch (IOException | RuntimeException e) {
      return Optional.empty(); // No viewer can read it either.
    }
  }

  static boolean hasPosition(byte[] tiff) {
    try {
      return read(tiff).findField(ExifTagConstants.EXIF_TAG_GPSINFO) != null;
    } catch (IOException | RuntimeException e) {
      return true; // It cannot be shown to have none.
    }
  }

  /** Documents, and the formats that are not rewritten, mostly hold such blocks as they are. */
  static boolean embedsPosition(byte[] file) {
    return IntStream.range(0, file.length)
        .filter(at -> file[at] == 'I' || file[at] == 'M')
        .filter(at -> HEADERS.stream().anyMatch(header -> Photos.holds(file, at, header)))
        .limit(MOST_EMBEDDED)
        .anyMatch(
            at ->
                hasLatitude(Arrays.copyOfRange(file, at, Math.min(file.length, at + MOST_BYTES))));
  }

  /** A camera that had no position may leave zeros, and a letter must not be refused for those. */
  private static boolean hasLatitude(byte[] block) {
    try {
      TiffContents contents =
          new TiffReader(/* strict= */ false)
              .readDirectories(ByteSource.array(block), false, FormatCompliance.getDefault());
      for (TiffField field : contents.tiffFields) {
        if (field.getDirectoryType() == TiffDirectoryConstants.DIRECTORY_TYPE_GPS
            && field.getTag() == GpsTagConstants.GPS_TAG_GPS_LATITUDE.tag
            && Arrays.stream(field.getDoubleArrayValue()).anyMatch(part -> part > 0)) {
          return true;
        }
      }
      return false;
    } catch (IOException | RuntimeException e) {
      return false;
    }
  }

  private static TiffContents read(byte[] tiff) throws IOException {
    return new TiffReader(/* strict= */ false)
        .readFirstDirectory(ByteSource.array(tiff), false, FormatCompliance.getDefault());
  }
}
