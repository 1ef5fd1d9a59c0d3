package org.chainmail.web.patch;

import org.apache.commons.imaging.formats.tiff.TiffField;
import org.chainmail.web.compiler.Patch;

/** Its own words, which nobody reads, would bring every time zone into the download. */
@Patch("org.apache.commons.imaging.formats.tiff.TiffField")
public final class TiffFieldPatch {
  private TiffFieldPatch() {}

  public static String getValueDescription(TiffField field) {
    return field.getCount() + " values";
  }
}
