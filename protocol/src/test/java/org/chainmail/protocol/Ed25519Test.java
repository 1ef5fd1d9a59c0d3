package org.chainmail.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class Ed25519Test {
  private static final HexFormat HEX = HexFormat.of();
  private static final List<Ed25519Cases.Case> CASES = Ed25519Cases.all();

  static List<Ed25519> providers() {
    return List.of(Ed25519.portable(), Ed25519.fastest());
  }

  static boolean accepts(Ed25519 provider, byte[] key, byte[] message, byte[] signature) {
    return Ed25519.isValidKey(key) && provider.verify(key, message, signature);
  }

  @ParameterizedTest
  @MethodSource("providers")
  void acceptsOnlyTheHonestCaseAndIsNotUpsetByTheOthers(Ed25519 provider) {
    Ed25519Cases.Case honest = CASES.getFirst();
    for (Ed25519Cases.Case odd : CASES) {
      assertThat(accepts(provider, odd.key(), odd.message(), odd.signature()))
          .as(odd.name())
          .isEqualTo(odd.valid());
      assertThat(accepts(provider, honest.key(), honest.message(), honest.signature())).isTrue();
    }
  }

  @Test
  void theOddCasesDoFoolALibraryUsedWithoutTheRule() {
    assertThat(CASES)
        .filteredOn(c -> c.signature().length == Ed25519.SIGNATURE_BYTES)
        .filteredOn(
            c ->
                org.bouncycastle.math.ec.rfc8032.Ed25519.verify(
                    c.signature(), 0, c.key(), 0, c.message(), 0, c.message().length))
        .extracting(Ed25519Cases.Case::name)
        .contains("R of small order, 0 of 8", "R of mixed order", "key of mixed order");
  }

  /** RFC 8032 section 7.1, test 1. */
  @ParameterizedTest
  @MethodSource("providers")
  void signsAsTheStandardSays(Ed25519 provider) {
    byte[] seed = HEX.parseHex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60");
    assertThat(HEX.formatHex(new SigningKey(provider, seed).publicKey()))
        .isEqualTo("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
    assertThat(HEX.formatHex(provider.signerFor(seed).apply(new byte[0])))
        .isEqualTo(
            "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
                + "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b");
  }

  @Test
  void aCertificateForAnOddKeyIsRefusedEvenFromTheAuthority() {
    Certificate.Claims claims =
        new Certificate.Claims(
            Role.RELAY, new UserId("n1"), "", CASES.getLast().key(), new byte[0]);
    assertThat(Cast.TRUST.certifies(Certificate.issue(claims, Cast.AUTHORITY), Role.RELAY))
        .isFalse();
  }

  @Test
  void aSignatureServesOnePurpose() {
    byte[] signature = Cast.BOB.sign(Purpose.ADMISSION, Hash.ZERO);
    assertThat(Purpose.values())
        .filteredOn(
            p -> Cast.TRUST.signed(Cast.BOB.certificate(), Role.DEVICE, p, Hash.ZERO, signature))
        .containsExactly(Purpose.ADMISSION);
  }
}
