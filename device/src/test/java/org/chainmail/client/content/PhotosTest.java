package org.chainmail.client.content;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import javax.imageio.ImageIO;
import org.apache.commons.imaging.Imaging;
import org.apache.commons.imaging.formats.jpeg.JpegImageMetadata;
import org.apache.commons.imaging.formats.jpeg.exif.ExifRewriter;
import org.apache.commons.imaging.formats.jpeg.xmp.JpegXmpRewriter;
import org.apache.commons.imaging.formats.tiff.TiffImageMetadata;
import org.apache.commons.imaging.formats.tiff.constants.TiffTagConstants;
import org.apache.commons.imaging.formats.tiff.write.TiffImageWriterLossy;
import org.apache.commons.imaging.formats.tiff.write.TiffOutputSet;
import org.apache.commons.imaging.formats.webp.WebPImageMetadata;
import org.chainmail.protocol.MalformedException;
import org.junit.jupiter.api.Test;

class PhotosTest {
  private static final String SECRET = "12 Larch Road";
  private static final short TURNED = 6;
  private static final byte[] ONE_PIXEL = Base64.getDecoder().decode("LwAAABAHEBERiIj+BwA=");

  @Test
  void aLosslessJpegKeepsWhatDrawsIt() {
    String frame = "\u00ff\u00f7\0\13\10\0\1\0\1\1\1\21\0" + "\u00ff\u00f8\0\5\1\0\1";
    String colours = "\u00ff\u00e8\0\7mrfx\1";
    String scan = "\u00ff\u00da\0\10\1\1\0\0\0\0\u00ff\177\u00ff\u00d9";
    byte[] picture = bytes("\u00ff\u00d8" + colours + frame + scan);

    assertThat(Photos.withoutMetadata(picture)).isEqualTo(picture);
  }

  @Test
  void anOldFilmThatDoesNotNameItsKindIsCleanedToo() {
    for (String first : List.of("", box("wide", ""), box("mdat", "pictures"))) {
      byte[] film = bytes(first + box("moov", box("udta", SECRET)));

      assertThat(text(Photos.withoutMetadata(film))).doesNotContain(SECRET).hasSize(film.length);
    }
    byte[] letter = bytes("The free bed is 4, said Dr Shamoov.");
    assertThat(Photos.withoutMetadata(letter)).isEqualTo(letter);
  }

  @Test
  void aJpegKeepsItsPixelsAndOrientationAndNothingElse() throws IOException {
    byte[] sent = new OutgoingFile("notes.txt", "text/plain", jpeg()).bytes();

    assertThat(text(sent)).doesNotContain(SECRET);
    assertOnlyTurned(((JpegImageMetadata) Imaging.getMetadata(sent)).getExif());
    assertThat(pixels(sent)).isEqualTo(pixels(picture("jpeg")));
  }

  @Test
  void aPngLosesItsTextAndPosition() throws IOException {
    byte[] sent = Photos.withoutMetadata(png());

    assertThat(text(sent)).doesNotContain(SECRET);
    int block = text(sent).indexOf("eXIf") + 4;
    assertOnlyTurned(
        (TiffImageMetadata) Imaging.getMetadata(Arrays.copyOfRange(sent, block, sent.length)));
    assertThat(pixels(sent)).isEqualTo(pixels(picture("png")));
  }

  @Test
  void aWebpLosesItsTextAndPosition() throws IOException {
    byte[] sent = Photos.withoutMetadata(webp());

    assertThat(text(sent)).doesNotContain(SECRET).contains(text(ONE_PIXEL));
    assertOnlyTurned(((WebPImageMetadata) Imaging.getMetadata(sent)).getExif());
  }

  @Test
  void aGifLosesItsCommentsAndWhatFollowsItsEnd() throws IOException {
    byte[] plain = picture("gif");
    byte[] marked =
        Bytes.concat(
            Arrays.copyOf(plain, plain.length - 1),
            bytes("!\u00fe\15" + SECRET + "\0!\u00ff\13XMP DataXMP\15" + SECRET + "\0;" + SECRET));

    assertThat(pixels(marked)).isEqualTo(pixels(plain));
    assertThat(Photos.withoutMetadata(marked)).isEqualTo(plain);
  }

  @Test
  void aVideoLosesItsPositionAndItsPicturesStayWhereTheyWere() {
    String film = film(box("udta", box("\u00a9xyz", SECRET)), "avc1");
    String blank = box("free", "\0".repeat(8 + SECRET.length()));

    assertThat(text(Photos.withoutMetadata(bytes(film)))).isEqualTo(film(blank, "avc1"));
    assertThatThrownBy(() -> Photos.withoutMetadata(bytes(film("", "gpmd"))))
        .hasMessageContaining("records where it was taken");
    assertThatThrownBy(() -> Photos.withoutMetadata(bytes(film.substring(0, 60))))
        .hasMessageContaining("damaged");
  }

  @Test
  void aVideoWithACompressedHeaderIsRefused() {
    String header = box("moov", box("cmov", box("dcom", "zlib") + box("cmvd", "tracks")));
    byte[] film = bytes(box("ftyp", "qt  ") + header + box("mdat", "pictures"));

    assertThatThrownBy(() -> Photos.withoutMetadata(film))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("header is compressed");
  }

  @Test
  void aTrackOfMetadataIsRefusedOnlyIfItHoldsPositions() {
    Function<String, byte[]> naming =
        key ->
            bytes(
                box("ftyp", "qt  ")
                    + box(
                        "moov",
                        box(
                            "stsd",
                            "\0\0\0\0\0\0\0\1" + box("mebx", "mdtacom.apple.quicktime." + key))));

    assertThat(Photos.withoutMetadata(naming.apply("video-orientation"))).isNotEmpty();
    assertThatThrownBy(() -> Photos.withoutMetadata(naming.apply("location.ISO6709")))
        .hasMessageContaining("where it was taken");
  }

  private static String film(String extra, String format) {
    String track = box("mdia", box("stsd", "\0\0\0\0\0\0\0\1" + box(format, "")));
    return box("ftyp", "isom")
        + box("moov", box("trak", track + extra) + extra)
        + extra
        + box("mdat", "pictures");
  }

  private static String box(String type, String data) {
    return text(Ints.toByteArray(8 + data.length())) + type + data;
  }

  @Test
  void aPhotoThatCannotBeCleanedIsRefusedAndOtherFilesAreLeftAlone() throws IOException {
    byte[] heic = bytes("\0\0\0\30ftypheic....infeExif");
    byte[] rareBrand = bytes(box("ftyp", "vvic") + box("meta", "iloc") + box("mdat", "picture"));
    for (byte[] photo : new byte[][] {heic, rareBrand, exif(), Arrays.copyOf(picture("png"), 40)}) {
      assertThatThrownBy(() -> Photos.withoutMetadata(photo))
          .isInstanceOf(MalformedException.class);
    }
    for (byte[] file : new byte[][] {picture("tiff"), picture("png"), bytes("%PDF"), {}}) {
      assertThat(Photos.withoutMetadata(file)).isEqualTo(file);
    }
  }

  @Test
  void anyOtherFileIsRefusedIfAPhotoInItHasAPosition() throws IOException {
    byte[] pdf = bytes("%PDF-1.7 /DCTDecode stream\n");
    for (byte[] file :
        List.of(
            Bytes.concat(pdf, Photos.withoutMetadata(jpeg()), jpeg()),
            Bytes.concat(pdf, bytes("<x:xmpmeta><exif:GPSLatitude>51,45N")),
            bytes(box("JXL ", "\r\n\u0087\n") + box("Exif", "\0\0\0\0" + text(exif()))),
            bytes("IIRO\10\0\0\0"))) {
      assertThatThrownBy(() -> Photos.withoutMetadata(file))
          .hasMessageContaining("where it was taken");
    }
    TiffOutputSet noFix = new TiffOutputSet();
    noFix.setGpsInDegrees(0, 0);
    ByteArrayOutputStream block = new ByteArrayOutputStream();
    new TiffImageWriterLossy().write(block, noFix);
    byte[] letter =
        Bytes.concat(
            pdf, Photos.withoutMetadata(jpeg()), block.toByteArray(), bytes("II*\0\10\0\0\0"));
    assertThat(Photos.withoutMetadata(letter)).isEqualTo(letter);
  }

  /** With a second picture after the first. */
  static byte[] jpeg() throws IOException {
    ByteArrayOutputStream located = new ByteArrayOutputStream();
    new ExifRewriter().updateExifMetadataLossy(picture("jpeg"), located, camera());
    ByteArrayOutputStream described = new ByteArrayOutputStream();
    new JpegXmpRewriter().updateXmpXml(located.toByteArray(), described, "<x>" + SECRET + "</x>");
    return Bytes.concat(described.toByteArray(), located.toByteArray());
  }

  @Test
  void aPositionOfZeroInXmpIsNoPosition() {
    String xmp =
        "%%PDF-1.7 <x:xmpmeta><d exif:GPSLatitude=\"0,0.00N\" a='1'/><exif:GPSLongitude>%s</exif:GPSLongitude> 2027";

    assertThat(Photos.withoutMetadata(bytes(xmp.formatted("0,0.0E")))).isNotEmpty();
    assertThatThrownBy(() -> Photos.withoutMetadata(bytes(xmp.formatted("32,35.0E"))))
        .hasMessageContaining("where it was taken");
  }

  @Test
  void whatLiesAfterAScanIsRemovedToo() throws IOException {
    byte[] clean = Photos.withoutMetadata(picture("jpeg"));
    String comment = "\u00ff\u00fe\0" + (char) (SECRET.length() + 2) + SECRET;
    byte[] marked =
        Bytes.concat(Arrays.copyOf(clean, clean.length - 2), bytes(comment + "\u00ff\u00d9"));

    assertThat(Photos.withoutMetadata(marked)).isEqualTo(clean);
  }

  @Test
  void aBigTiffIsRefusedSinceItsPositionCannotBeRead() {
    assertThatThrownBy(() -> Photos.withoutMetadata(bytes("II+\0\10\0\0\0\20\0\0\0\0\0\0\0")))
        .hasMessageContaining("where it was taken");
  }

  static byte[] png() throws IOException {
    byte[] plain = picture("png");
    int afterHeader = 33;
    return Bytes.concat(
        Arrays.copyOf(plain, afterHeader),
        pngChunk("tEXt", bytes("Comment\0" + SECRET)),
        pngChunk("eXIf", exif()),
        Arrays.copyOfRange(plain, afterHeader, plain.length),
        bytes(SECRET));
  }

  static byte[] webp() throws IOException {
    byte[] chunks =
        Bytes.concat(
            bytes("WEBP"),
            riffChunk("VP8X", Arrays.copyOf(new byte[] {0x0c}, 10)),
            riffChunk("VP8L", ONE_PIXEL),
            riffChunk("EXIF", exif()),
            riffChunk("XMP ", bytes(SECRET)));
    return riffChunk("RIFF", chunks);
  }

  private static void assertOnlyTurned(TiffImageMetadata exif) throws IOException {
    assertThat(exif.getAllFields()).hasSize(1);
    assertThat(exif.findField(TiffTagConstants.TIFF_TAG_ORIENTATION).getIntValue())
        .isEqualTo(TURNED);
  }

  private static TiffOutputSet camera() throws IOException {
    TiffOutputSet exif = new TiffOutputSet();
    exif.setGpsInDegrees(-1.25, 51.75);
    exif.getOrCreateRootDirectory().add(TiffTagConstants.TIFF_TAG_ORIENTATION, TURNED);
    exif.getOrCreateRootDirectory().add(TiffTagConstants.TIFF_TAG_IMAGE_DESCRIPTION, SECRET);
    return exif;
  }

  static byte[] exif() throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new TiffImageWriterLossy().write(out, camera());
    return out.toByteArray();
  }

  private static byte[] picture(String format) throws IOException {
    BufferedImage image = new BufferedImage(32, 16, BufferedImage.TYPE_INT_RGB);
    image.setRGB(3, 4, 0xff8000);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ImageIO.write(image, format, out);
    return out.toByteArray();
  }

  private static int[] pixels(byte[] file) throws IOException {
    return ImageIO.read(new ByteArrayInputStream(file)).getRGB(0, 0, 32, 16, null, 0, 32);
  }

  private static byte[] pngChunk(String type, byte[] data) {
    return Bytes.concat(Ints.toByteArray(data.length), bytes(type), data, new byte[4]);
  }

  private static byte[] riffChunk(String type, byte[] data) {
    byte[] length = Ints.toByteArray(Integer.reverseBytes(data.length));
    return Bytes.concat(bytes(type), length, data, new byte[data.length % 2]);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  private static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
