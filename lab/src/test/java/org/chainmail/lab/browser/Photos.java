package org.chainmail.lab.browser;

import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import javax.imageio.ImageIO;

/** Pictures for tests to send. */
final class Photos {
  private Photos() {}

  /** A PNG, 640 pixels wide. */
  static byte[] rhythmStrip() throws IOException {
    BufferedImage image = new BufferedImage(640, 416, BufferedImage.TYPE_INT_RGB);
    for (int x = 0; x < image.getWidth(); x++) {
      int spike = Math.max(0, 160 - 32 * Math.abs(x % 128 - 64));
      for (int y = 0; y < image.getHeight(); y++) {
        boolean trace = Math.abs(y - (270 - spike)) < (spike > 0 ? 18 : 2);
        image.setRGB(x, y, trace ? 0x202020 : x % 32 == 0 || y % 32 == 0 ? 0xf0b8b8 : 0xfff4f0);
      }
    }
    ByteArrayOutputStream png = new ByteArrayOutputStream();
    ImageIO.write(image, "png", png);
    return png.toByteArray();
  }
}
