package org.chainmail.lab.browser;

import boofcv.alg.fiducial.qrcode.QrCodeEncoder;
import boofcv.alg.fiducial.qrcode.QrCodeGeneratorImage;
import boofcv.struct.image.GrayU8;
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
    return png(image);
  }

  static byte[] qrOf(String text) throws IOException {
    GrayU8 squares =
        new QrCodeGeneratorImage(6).render(new QrCodeEncoder().addBytes(text).fixate()).getGray();
    BufferedImage image =
        new BufferedImage(squares.width, squares.height, BufferedImage.TYPE_BYTE_GRAY);
    image.getRaster().setDataElements(0, 0, squares.width, squares.height, squares.data);
    return png(image);
  }

  private static byte[] png(BufferedImage image) throws IOException {
    ByteArrayOutputStream png = new ByteArrayOutputStream();
    ImageIO.write(image, "png", png);
    return png.toByteArray();
  }
}
