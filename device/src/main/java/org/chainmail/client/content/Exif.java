package org.chainmail.client.content;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import org.apache.commons.imaging.FormatCompliance;
import org.apache.commons.imaging.bytesource.ByteSource;
import org.apache.commons.imaging.formats.tiff.TiffContents;
import org.apache.commons.imaging.formats.tiff.TiffField;
import org.apache.commons.imaging.formats.tiff.TiffReader;
import org.apache.commons.imaging.formats.tiff.constants.ExifTagConstants;
import org.apache.commons.imaging.formats.tiff.constants.TiffTagConstants;
import org.apache.commons.imaging.formats.tiff.write.TiffImageWriterLossy;
import org.apache.commons.imaging.formats.tiff.write.TiffOutputSet;

/** The block in which a camera describes a photo. It has the layout of a TIFF file. */
final class Exif {
  /** Always before it in a JPEG file, and sometimes in others. */
  static final String PREFIX = "Exif\0\0";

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

  private static TiffContents read(byte[] tiff) throws IOException {
    return new TiffReader(/* strict= */ false)
        .readFirstDirectory(ByteSource.array(tiff), false, FormatCompliance.getDefault());
  }
}
