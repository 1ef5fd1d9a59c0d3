package org.chainmail.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.chainmail.frames.Folding;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.crypto.Primitives;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

/** Runs in a browser, and holds what is replaced there to what {@link #answer} gives on a JVM. */
final class AgreementWithJvm {
  private static final HexFormat HEX = HexFormat.of();
  private static final byte[] KEY = Hash.digest(new byte[] {1}).bytes();
  private static final byte[] NONCE = Arrays.copyOf(KEY, 12);
  private static final byte[] INFO = "info".getBytes(StandardCharsets.UTF_8);
  private static final byte[] PLAIN = "stop dose ".repeat(9).getBytes(StandardCharsets.UTF_8);

  static String answer(String question) {
    return switch (question) {
      case "hmac" -> HEX.formatHex(Primitives.hmacSha256(KEY, PLAIN));
      case "chacha" -> HEX.formatHex(Primitives.chaChaPolyEncrypt(KEY, NONCE, INFO, PLAIN));
      case "aes" -> HEX.formatHex(Primitives.aesGcmEncrypt(KEY, NONCE, INFO, PLAIN));
      case "collections" -> CollectionStories.tell();
      case "texts" -> TextStories.tell();
      case "sealed" -> HEX.formatHex(sealed());
      case "frames" ->
          frames().stream().map(it -> HEX.formatHex(it.toByteArray())).toList().toString();
      case "folded" ->
          Folding.fold("Hélène O´Dwyer, Straße, Łukasz IŞIK, ＣＯＶＩＤ‑19 5µg ٤ أَحْمَد ΟΔΌΣ 张 💊");
      default -> HEX.formatHex(Primitives.hpkeOpen(KEY, INFO, HEX.parseHex(question)).orElse(INFO));
    };
  }

  private static byte[] sealed() {
    return Primitives.hpkeSeal(Primitives.x25519PublicKey(KEY), INFO, PLAIN).orElseThrow();
  }

  private static List<RelayFrame> frames() {
    Delivery.Builder delivery =
        Delivery.newBuilder()
            .setIndex(-1)
            .setHead(1L << 53 | 1)
            .addEntries(ByteString.copyFrom(KEY));
    Failure.Builder failure = Failure.newBuilder().setReason(Failure.Reason.BUSY).setDetail("é 💊");
    return List.of(
        RelayFrame.newBuilder().setRequest(-1).setDelivery(delivery).build(),
        RelayFrame.newBuilder().setFailure(failure).build());
  }

  @Test
  void bothComputeTheSame() {
    for (String question : List.of("hmac", "aes", "chacha", "frames", "folded")) {
      assertThat(answer(question)).isEqualTo(Suite.ask(question));
    }
  }

  @Test
  void collectionsAndStreamsBehaveTheSame() {
    compareLines("collections");
  }

  @Test
  void textOfEveryLengthComesOutTheSame() {
    compareLines("texts");
  }

  private static void compareLines(String stories) {
    Iterator<String> jvm = Splitter.on('\n').split(Suite.ask(stories)).iterator();
    Map<String, String> firstDifferences = new TreeMap<>();
    for (String line : Splitter.on('\n').split(answer(stories))) {
      String expected = jvm.next();
      if (!line.equals(expected)) {
        firstDifferences.putIfAbsent(
            line.substring(0, line.indexOf(':')), line + " for " + expected);
      }
    }
    assertThat(String.join("; ", firstDifferences.values())).isEmpty();
  }

  @Test
  void eachOpensWhatTheOtherSealed() {
    assertThat(answer(Suite.ask("sealed"))).isEqualTo(HEX.formatHex(PLAIN));
    assertThat(Suite.ask(answer("sealed"))).isEqualTo(HEX.formatHex(PLAIN));
  }

  @Test
  void nothingAlteredOrCutShortOpens() {
    byte[] sealed = sealed();
    for (int i = 0; i < sealed.length; i++) {
      byte[] altered = sealed.clone();
      altered[i] ^= (byte) 0x80;
      assertThat(Primitives.hpkeOpen(KEY, INFO, altered)).isEmpty();
      assertThat(Primitives.hpkeOpen(KEY, INFO, Arrays.copyOf(sealed, i))).isEmpty();
    }
    assertThat(Primitives.hpkeOpen(KEY, PLAIN, sealed)).isEmpty();
  }

  @Test
  void nothingIsSealedToAPointOfSmallOrder() {
    assertThat(Primitives.hpkeSeal(new byte[32], INFO, PLAIN)).isEmpty();
  }

  @Test
  void framesParseWholeOrNotAtAll() throws InvalidProtocolBufferException {
    for (RelayFrame frame : frames()) {
      byte[] bytes = frame.toByteArray();
      assertThat(RelayFrame.parseFrom(bytes)).isEqualTo(frame).hasSameHashCodeAs(frame);
      assertThatThrownBy(() -> RelayFrame.parseFrom(Arrays.copyOf(bytes, bytes.length - 1)))
          .isInstanceOf(InvalidProtocolBufferException.class);
    }
  }
}
