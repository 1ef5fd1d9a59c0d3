package org.chainmail.cli;

import boofcv.alg.fiducial.qrcode.QrCode;
import boofcv.alg.fiducial.qrcode.QrCodeEncoder;
import boofcv.alg.fiducial.qrcode.QrCodeGeneratorImage;
import boofcv.struct.image.GrayU8;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import javax.imageio.ImageIO;

/** A link as a QR code, for a phone's camera. */
final class QrSymbol {
  private static final int QUIET_ZONE = 4;
  private static final int PIXELS_A_SQUARE = 8;

  private final QrCode symbol;

  QrSymbol(String link) {
    symbol = new QrCodeEncoder().setError(QrCode.ErrorLevel.M).addBytes(link).fixate();
  }

  /** Two rows to a line. The light squares are drawn, since most terminals are dark. */
  String toText() {
    GrayU8 squares = paint(1);
    StringBuilder text = new StringBuilder();
    for (int y = 0; y < squares.height; y += 2) {
      for (int x = 0; x < squares.width; x++) {
        boolean lower = y + 1 < squares.height && squares.get(x, y + 1) != 0;
        text.append(squares.get(x, y) != 0 ? (lower ? '█' : '▀') : (lower ? '▄' : ' '));
      }
      text.append('\n');
    }
    return text.toString();
  }

  byte[] toPng() throws IOException {
    GrayU8 squares = paint(PIXELS_A_SQUARE);
    BufferedImage image =
        new BufferedImage(squares.width, squares.height, BufferedImage.TYPE_BYTE_GRAY);
    image.getRaster().setDataElements(0, 0, squares.width, squares.height, squares.data);
    ByteArrayOutputStream png = new ByteArrayOutputStream();
    ImageIO.write(image, "png", png);
    return png.toByteArray();
  }

  private GrayU8 paint(int pixelsASquare) {
    QrCodeGeneratorImage painter = new QrCodeGeneratorImage(pixelsASquare);
    painter.setBorderModule(QUIET_ZONE);
    return painter.render(symbol).getGray();
  }
}
