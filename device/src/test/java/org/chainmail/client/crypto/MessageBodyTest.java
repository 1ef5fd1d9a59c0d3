package org.chainmail.client.crypto;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.chainmail.client.Letter;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.device.TestAuthority;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Disclosure;
import org.junit.jupiter.api.Test;

/** Builds the layouts of docs/encryption.md with code that shares nothing with the library's. */
class MessageBodyTest {
  private static final byte[] MARKER = "CMBODY\0\2".getBytes(US_ASCII);
  private static final byte[] PLAIN =
      HexFormat.of()
          .parseHex("01" + "0000000000000102" + "0000000000000003" + "0474657874" + "000000026869");

  private final TestAuthority issuer = new TestAuthority();
  private final byte[] secret = Entropy.bytes(32);
  private final EpochKey epoch = new EpochKey(secret);
  private final Certificate ann = device("ann");
  private final ConversationId ward = ConversationId.foundedBy(7, new byte[1]);
  private final Letter letter = new Letter(SendId.random(), 0x0102, 3, Payload.ofText("hi"));
  private final byte[] body = MessageBody.seal(epoch, ward, ann.id(), letter, Entropy.SOURCE);
  private final byte[] nonce = Arrays.copyOfRange(body, 24, 36);
  private final byte[] context =
      Bytes.concat(
          "chainmail/1/sealed-message\0".getBytes(US_ASCII),
          ward.encode(),
          ann.id().bytes(),
          letter.id().bytes());
  private final byte[] key =
      Hashing.hmacSha256(secret).hashBytes(Bytes.concat(MARKER, ann.id().bytes(), nonce)).asBytes();

  @Test
  void hasTheDocumentedLayout() throws Exception {
    assertThat(body).isEqualTo(bodyOf(key, key));
    assertThat(MessageBody.open(epoch, entry(body))).contains(letter);
  }

  @Test
  void opensOnlyWholeAndFromItsSenderInItsConversation() {
    assertThat(MessageBody.open(epoch, entry(ward, device("eve"), body))).isEmpty();
    assertThat(MessageBody.open(epoch, entry(ConversationId.foundedBy(7, new byte[2]), ann, body)))
        .isEmpty();
    for (int i = 0; i < body.length; i++) {
      byte[] flipped = body.clone();
      flipped[i] ^= 1;
      assertThat(MessageBody.open(epoch, entry(flipped))).isEmpty();
      assertThat(MessageBody.open(epoch, entry(Arrays.copyOf(body, i)))).isEmpty();
    }
  }

  @Test
  void aDisclosureOpensItsOwnBodyAndNotEvenAnotherSealingOfTheSameSend() {
    Disclosure disclosure = MessageBody.disclose(epoch, true, entry(body));
    byte[] again = MessageBody.seal(epoch, ward, ann.id(), letter, Entropy.SOURCE);

    assertThat(disclosure.bytes()).isEqualTo(key);
    assertThat(MessageBody.open(disclosure, entry(body))).contains(letter);
    assertThat(MessageBody.open(disclosure, entry(again))).isEmpty();
    assertThat(MessageBody.open(disclosure, entry(ward, device("eve"), body))).isEmpty();
  }

  @Test
  void aKeyThatDecryptsCountsOnlyIfTheBodyCommitsToIt() throws Exception {
    byte[] other = Entropy.bytes(32);
    Disclosure disclosure = new Disclosure(Disclosure.Kind.MESSAGE_KEY, other);

    assertThat(MessageBody.open(disclosure, entry(bodyOf(key, other)))).isEmpty();
    assertThat(MessageBody.open(epoch, entry(bodyOf(other, key)))).isEmpty();
  }

  @Test
  void anExportersWordCannotReplaceABodyThatHasItsOwnKey() {
    assertThat(MessageBody.open(new Disclosure(Disclosure.Kind.PLAINTEXT, PLAIN), entry(body)))
        .isEmpty();
  }

  @Test
  void theFirstFormatIsReadAndProvedOnlyByTheKeyThatTheChainNames() throws Exception {
    byte[] other = Entropy.bytes(32);
    Entry old = entry(Bytes.concat(letter.id().bytes(), nonce, encrypt(secret)));
    Entry underOther = entry(Bytes.concat(letter.id().bytes(), nonce, encrypt(other)));

    assertThat(MessageBody.open(epoch, old)).contains(letter);
    assertThat(MessageBody.disclose(epoch, false, old).bytes()).isEqualTo(PLAIN);
    assertThat(MessageBody.open(MessageBody.disclose(epoch, true, old), old)).contains(letter);
    assertThat(MessageBody.open(new Disclosure(Disclosure.Kind.EPOCH_KEY, other), underOther))
        .isEmpty();
    assertThat(MessageBody.open(new Disclosure(Disclosure.Kind.MESSAGE_KEY, other), underOther))
        .isEmpty();
  }

  private byte[] bodyOf(byte[] committedTo, byte[] encryptedUnder) throws Exception {
    byte[] tagged = Bytes.concat("chainmail/1/message-key\0".getBytes(US_ASCII), committedTo);
    Cipher cipher = Cipher.getInstance("ChaCha20-Poly1305");
    cipher.init(
        Cipher.ENCRYPT_MODE,
        new SecretKeySpec(encryptedUnder, "ChaCha20"),
        new IvParameterSpec(nonce));
    cipher.updateAAD(context);
    return Bytes.concat(
        letter.id().bytes(),
        MARKER,
        nonce,
        Hashing.sha256().hashBytes(tagged).asBytes(),
        cipher.doFinal(PLAIN));
  }

  private byte[] encrypt(byte[] under) throws Exception {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        Cipher.ENCRYPT_MODE, new SecretKeySpec(under, "AES"), new GCMParameterSpec(128, nonce));
    cipher.updateAAD(context);
    return cipher.doFinal(PLAIN);
  }

  private Certificate device(String user) {
    byte[] signingKey = SigningKey.generate(Ed25519.portable()).publicKey();
    return issuer.certify(
        new Certificate.Claims(Role.DEVICE, new UserId(user), user, signingKey, new byte[32]));
  }

  private Entry entry(byte[] bytes) {
    return entry(ward, ann, bytes);
  }

  private Entry entry(ConversationId id, Certificate sender, byte[] bytes) {
    return Entry.unsigned(ChainState.empty(id), sender, 1, Kind.MESSAGE, epoch.commitment(), bytes);
  }
}
