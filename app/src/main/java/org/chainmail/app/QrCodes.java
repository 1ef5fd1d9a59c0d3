package org.chainmail.app;

import boofcv.abst.fiducial.QrCodeDetector;
import boofcv.alg.fiducial.qrcode.QrCode;
import boofcv.alg.fiducial.qrcode.QrCodeEncoder;
import boofcv.alg.fiducial.qrcode.QrCodeGeneratorImage;
import boofcv.factory.fiducial.FactoryFiducial;
import boofcv.struct.image.GrayU8;
import java.awt.Graphics2D;
import java.awt.RenderingHints;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;
import javax.imageio.ImageReader;
import javax.imageio.stream.ImageInputStream;
import javax.imageio.stream.MemoryCacheImageInputStream;
import org.chainmail.page.Problem;

/** Compare codes as QR symbols, and back. */
final class QrCodes {
  /** What the largest symbol holds. */
  private static final int MOST_BYTES = 2953;

  private static final int QUIET_ZONE = 4;

  /** A small file can describe a picture that fills the memory. Larger ones are thinned out. */
  private static final int LONGEST_SIDE = 4096;

  /** Shrinking evens out noise and a screen's own pixels, and enlarging helps a small picture. */
  private static final List<Double> SCALES = List.of(1.0, 0.5, 2.0, 0.75, 1.5, 0.33);

  private QrCodes() {}

  /** Rows of "0" and "1", with the quiet zone. Empty if the text is too long for a symbol. */
  static List<String> draw(String text) {
    if (text.length() > MOST_BYTES) {
      return List.of();
    }
    QrCode symbol = new QrCodeEncoder().setError(QrCode.ErrorLevel.L).addBytes(text).fixate();
    QrCodeGeneratorImage painter = new QrCodeGeneratorImage(1);
    painter.setBorderModule(QUIET_ZONE);
    GrayU8 squares = painter.render(symbol).getGray();
    return IntStream.range(0, squares.height)
        .mapToObj(
            y ->
                IntStream.range(0, squares.width)
                    .mapToObj(x -> squares.get(x, y) == 0 ? "1" : "0")
                    .collect(Collectors.joining()))
        .toList();
  }

  static String read(byte[] photo) {
    BufferedImage image = decode(photo);
    return SCALES.stream()
        .filter(scale -> scale * Math.max(image.getWidth(), image.getHeight()) <= LONGEST_SIDE)
        .flatMap(scale -> find(grey(image, scale)).stream())
        .findFirst()
        .orElseThrow(
            () ->
                Problem.badRequest(
                    "No code can be read in that photo. Take it again, closer and square on."));
  }

  private static Optional<String> find(GrayU8 picture) {
    QrCodeDetector<GrayU8> detector = FactoryFiducial.qrcode(null, GrayU8.class);
    detector.process(picture);
    return detector.getDetections().stream().map(symbol -> symbol.message).findFirst();
  }

  private static BufferedImage decode(byte[] photo) {
    try (ImageInputStream in = new MemoryCacheImageInputStream(new ByteArrayInputStream(photo))) {
      var readers = ImageIO.getImageReaders(in);
      if (!readers.hasNext()) {
        throw Problem.badRequest("That is not a PNG or JPEG photo.");
      }
      ImageReader reader = readers.next();
      reader.setInput(in);
      int step = Math.ceilDiv(Math.max(reader.getWidth(0), reader.getHeight(0)), LONGEST_SIDE);
      var thinned = reader.getDefaultReadParam();
      thinned.setSourceSubsampling(step, step, 0, 0);
      return reader.read(0, thinned);
    } catch (IOException e) {
      throw Problem.badRequest("That photo is damaged. Take it again.");
    }
  }

  /** With a white margin, since the detector needs room for its windows around a tiny picture. */
  private static GrayU8 grey(BufferedImage image, double scale) {
    int margin = 32;
    int width = (int) Math.ceil(image.getWidth() * scale);
    int height = (int) Math.ceil(image.getHeight() * scale);
    GrayU8 grey = new GrayU8(width + 2 * margin, height + 2 * margin);
    BufferedImage canvas = new BufferedImage(grey.width, grey.height, BufferedImage.TYPE_BYTE_GRAY);
    Graphics2D pen = canvas.createGraphics();
    pen.fillRect(0, 0, grey.width, grey.height);
    pen.setRenderingHint(
        RenderingHints.KEY_INTERPOLATION, RenderingHints.VALUE_INTERPOLATION_BILINEAR);
    pen.drawImage(image, margin, margin, width, height, null);
    pen.dispose();
    canvas.getRaster().getDataElements(0, 0, grey.width, grey.height, grey.data);
    return grey;
  }
}
