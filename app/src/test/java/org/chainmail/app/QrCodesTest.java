package org.chainmail.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QrCodesTest {
  @Test
  void codesOfEveryLengthAreReadBackFromAPicture() throws IOException {
    Random random = new Random(1);
    for (int length = 300; length < 1500; length += 60) {
      byte[] bytes = new byte[length];
      random.nextBytes(bytes);
      String code = Base64.getUrlEncoder().encodeToString(bytes);
      assertThat(QrCodes.read(picture(QrCodes.draw(code)))).isEqualTo(code);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void aNoisyPhotoFromAnAngleIsRead(int seed) throws IOException {
    Random random = new Random(seed);
    byte[] bytes = new byte[800 + 70 * seed];
    random.nextBytes(bytes);
    String code = "chainmail:" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);

    assertThat(QrCodes.read(photo(QrCodes.draw(code), random))).isEqualTo(code);
  }

  /** Turned, tilted, unevenly lit, soft, noisy and saved as a JPEG. */
  static byte[] photo(List<String> symbol, Random random) throws IOException {
    int side = 1200;
    double turn = random.nextDouble(-0.3, 0.3);
    double tiltX = random.nextDouble(-0.2, 0.2);
    double tiltY = random.nextDouble(-0.2, 0.2);
    BufferedImage image = new BufferedImage(side, side, BufferedImage.TYPE_INT_RGB);
    for (int y = 0; y < side; y++) {
      for (int x = 0; x < side; x++) {
        double light = 0;
        for (int sample = 0; sample < 4; sample++) {
          double u = (x + sample % 2 * 0.7) / side - 0.5;
          double v = (y + (sample >> 1) * 0.7) / side - 0.5;
          double depth = 0.7 * (1 + tiltX * u + tiltY * v);
          double column = ((u * Math.cos(turn) - v * Math.sin(turn)) / depth + 0.5) * symbol.size();
          double row = ((u * Math.sin(turn) + v * Math.cos(turn)) / depth + 0.5) * symbol.size();
          boolean inside = Math.min(row, column) >= 0 && Math.max(row, column) < symbol.size();
          light += !inside ? 35 : symbol.get((int) row).charAt((int) column) == '1' ? 10 : 55;
        }
        double lit = light * (1 - 0.25 * x / side) + random.nextGaussian() * 10;
        image.setRGB(x, y, 0x010101 * (int) Math.clamp(lit, 0, 255));
      }
    }
    ByteArrayOutputStream jpeg = new ByteArrayOutputStream();
    ImageIO.write(image, "jpeg", jpeg);
    return jpeg.toByteArray();
  }

  @Test
  void aCodeTooLongForASymbolHasNone() {
    assertThat(QrCodes.draw("x".repeat(4000))).isEmpty();
  }

  @Test
  void aPhotoOfSomethingElseIsExplained() {
    assertThatThrownBy(() -> QrCodes.read(picture(List.of("01", "10"))))
        .hasMessageContaining("No code can be read");
    assertThatThrownBy(() -> QrCodes.read(new byte[10])).hasMessageContaining("not a PNG or JPEG");
  }

  private static byte[] picture(List<String> symbol) throws IOException {
    int scale = 3;
    int side = scale * symbol.size();
    BufferedImage image = new BufferedImage(side, side, BufferedImage.TYPE_INT_RGB);
    for (int y = 0; y < side; y++) {
      for (int x = 0; x < side; x++) {
        image.setRGB(x, y, symbol.get(y / scale).charAt(x / scale) == '1' ? 0 : 0xffffff);
      }
    }
    ByteArrayOutputStream png = new ByteArrayOutputStream();
    ImageIO.write(image, "png", png);
    return png.toByteArray();
  }
}
