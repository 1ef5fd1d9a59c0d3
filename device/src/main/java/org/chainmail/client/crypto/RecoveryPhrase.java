package org.chainmail.client.crypto;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;

/** Twelve words that stand for 128 random bits and a check of 4, as in BIP 39. */
public final class RecoveryPhrase {
  private static final int WORDS = 12;
  private static final int WORD_BITS = 11;
  private static final int BYTES = 16;

  private final byte[] entropy;

  private RecoveryPhrase(byte[] entropy) {
    this.entropy = entropy;
  }

  /** The randomness must be secure. */
  public static RecoveryPhrase generate(RandomGenerator random) {
    byte[] entropy = new byte[BYTES];
    random.nextBytes(entropy);
    return new RecoveryPhrase(entropy);
  }

  /** Ignores case, punctuation and numbering. A failure names no word, since it may be logged. */
  public static RecoveryPhrase parse(String text) {
    List<String> words =
        Splitter.on(CharMatcher.inRange('a', 'z').negate())
            .omitEmptyStrings()
            .splitToList(Ascii.toLowerCase(text));
    if (words.size() != WORDS) {
      throw new MalformedException(
          "a recovery phrase has " + WORDS + " words, and that has " + words.size());
    }
    byte[] bits = new byte[BYTES + 1];
    for (int word = 0; word < WORDS; word++) {
      int value = Collections.binarySearch(PhraseWords.ALL, words.get(word));
      if (value < 0) {
        throw new MalformedException("word " + (word + 1) + " of the phrase is misspelt");
      }
      for (int bit = 0; bit < WORD_BITS; bit++) {
        int at = word * WORD_BITS + bit;
        bits[at / 8] |= (byte) (((value >> (WORD_BITS - 1 - bit)) & 1) << (7 - at % 8));
      }
    }
    RecoveryPhrase phrase = new RecoveryPhrase(Arrays.copyOf(bits, BYTES));
    if (!phrase.words().equals(words)) {
      throw new MalformedException("a word of the phrase is wrong, or out of order");
    }
    return phrase;
  }

  public List<String> words() {
    byte[] bits = Bytes.concat(entropy, Hash.digest(entropy).bytes());
    List<String> words = new ArrayList<>();
    for (int word = 0; word < WORDS; word++) {
      int value = 0;
      for (int at = word * WORD_BITS; at < (word + 1) * WORD_BITS; at++) {
        value = (value << 1) | ((bits[at / 8] >> (7 - at % 8)) & 1);
      }
      words.add(PhraseWords.ALL.get(value));
    }
    return words;
  }

  public SpareKey key() {
    return new SpareKey(entropy);
  }
}
