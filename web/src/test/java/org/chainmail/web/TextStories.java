package org.chainmail.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.grack.nanojson.JsonParser;
import com.grack.nanojson.JsonParserException;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.client.people.Board;
import org.chainmail.client.text.Legible;
import org.chainmail.device.content.MessageSearch;
import org.chainmail.frames.Folding;
import org.chainmail.page.Json;
import org.chainmail.wire.relay.Failure;

/** Random Unicode of every length, through each call that a device or the page makes on text. */
final class TextStories extends Stories {
  /** Past twice the longest buffer in TeaVM's coders. */
  private static final int LONGEST = 2100;

  private static final List<int[]> ALPHABETS =
      Stream.of(
              "x5💉👍",
              "肝素单位剂量改为今晚停用静脉滴注5",
              " \t\n\u001c\u0085\u00a0\u2003\u2028\u3000\ufeff",
              "أعط 0.25mg\n\u200e\u200f\u202e٤,'\"\\/<\0İßΣé\u0301µ…😀")
          .map(it -> it.codePoints().toArray())
          .toList();

  static String tell() {
    TextStories stories = new TextStories();
    for (int kind = 0; kind <= ALPHABETS.size(); kind++) {
      String all = stories.text(kind);
      for (int length = 0; length <= LONGEST; length++) {
        int start = (int) stories.draw(LONGEST);
        String text = all.substring(start, start + length);
        stories.code(text);
        if (length < 40 || length % 257 == 0) {
          stories.read(new String(text.getBytes(UTF_8), UTF_8));
        }
      }
    }
    Stream.of("7,", "患者。", "x").forEach(word -> stories.read(word.repeat(7000)));
    stories.classify();
    stories.damageBase64();
    return stories.told();
  }

  private String text(int kind) {
    StringBuilder text = new StringBuilder();
    while (text.length() < 2 * LONGEST) {
      text.appendCodePoint(
          kind < ALPHABETS.size()
              ? ALPHABETS.get(kind)[(int) draw(ALPHABETS.get(kind).length)]
              : (int) draw(0xa000));
    }
    return text.toString();
  }

  /** The text may start or end with half a character. */
  private void code(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    say("encoded", () -> Arrays.hashCode(bytes));
    hash("decoded", () -> new String(bytes, UTF_8));
    hash("decoded in part", () -> new String(bytes, 1, bytes.length - 2, UTF_8));
  }

  private void read(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    say("ASCII", () -> Arrays.hashCode(text.getBytes(US_ASCII)));
    say("Latin-1", () -> Arrays.hashCode(text.getBytes(ISO_8859_1)));
    hash("from single bytes", () -> new String(bytes, US_ASCII) + new String(bytes, ISO_8859_1));
    say("JSON", () -> Arrays.hashCode(Json.write(List.of(text))));
    hash("from JSON", () -> parsed(Json.write(List.of(text))));
    hash("in a frame", () -> framed(text));
    hash("from a URL", () -> unescaped(bytes));
    say("blank", text::isBlank);
    hash("stripped", () -> text.strip() + "|" + text.stripLeading() + "|" + text.stripTrailing());
    hash("joined", () -> Splitter.on('\n').splitToStream(text).collect(Collectors.joining("|")));
    hash("legible", () -> Legible.text(text) + Legible.line(text));
    hash("folded", () -> Folding.fold(text));
    say("notices' title", () -> Board.inTitle("Notices: " + text + " (1, 5871d273)").isPresent());
    say("found", () -> new MessageSearch(_ -> null, List.of(), "5 者").matchesIn(text).size());
  }

  private void classify() {
    for (int block = 0; block <= Character.MAX_CODE_POINT; block += 0x1000) {
      int hash = 0;
      for (int c = block; c < block + 0x1000; c++) {
        hash = 63 * hash + 2 * Character.getType(c) + (Character.isWhitespace(c) ? 1 : 0);
      }
      String line = block + " " + hash;
      say("kinds of character", () -> line);
    }
  }

  private void damageBase64() {
    String signs = "AQgw09AQgw09+/-_== \nŁ";
    for (int i = 0; i < 600; i++) {
      StringBuilder code = new StringBuilder();
      while (code.length() < i % 9) {
        code.append(signs.charAt((int) draw(signs.length())));
      }
      say("Base64", () -> Arrays.toString(Base64.getDecoder().decode(code.toString())));
      say("Base64 for URLs", () -> Arrays.toString(Base64.getUrlDecoder().decode(code.toString())));
    }
  }

  private static String parsed(byte[] json) throws JsonParserException {
    return JsonParser.array().from(new String(json, UTF_8)).getString(0);
  }

  private static String framed(String text) throws IOException {
    return Failure.parseFrom(Failure.newBuilder().setDetail(text).build().toByteArray())
        .getDetail();
  }

  @SuppressWarnings("JdkObsolete") // TeaVM has only this form.
  private static String unescaped(byte[] bytes) throws IOException {
    String escaped =
        String.join("%", Splitter.fixedLength(2).split(HexFormat.of().formatHex(bytes)));
    return URLDecoder.decode("%" + escaped, "UTF-8");
  }

  private void hash(String name, Callable<String> answer) {
    say(
        name,
        () -> {
          try {
            return answer.call().hashCode();
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        });
  }
}
