package org.chainmail.authority;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;

/** What the authority will not put its name to. */
public final class Vetting {
  private static final int DISPLAY_NAME_BYTES = 255;

  private Vetting() {}

  static void check(List<Certificate.Claims> applicants) throws AuthorityRefusal {
    for (Certificate.Claims claims : applicants) {
      checkDisplayName(claims.subject(), claims.displayName());
    }
    Optional<Certificate.Claims> unsound =
        applicants.parallelStream().filter(claims -> !hasSoundKeys(claims)).findFirst();
    if (unsound.isPresent()) {
      throw new AuthorityRefusal(
          "a key of " + unsound.get().subject() + " is not a sound public key");
    }
  }

  /** A display name is shown beside every message, so it may not reorder or hide other text. */
  public static void checkDisplayName(UserId user, String name) throws AuthorityRefusal {
    checkDisplayName(user.toString(), name);
  }

  public static void checkDisplayName(String owner, String name) throws AuthorityRefusal {
    if (name.getBytes(StandardCharsets.UTF_8).length > DISPLAY_NAME_BYTES) {
      throw new AuthorityRefusal(
          "the name of " + owner + " is over " + DISPLAY_NAME_BYTES + " bytes");
    }
    if (name.codePoints().anyMatch(Vetting::isControl)) {
      throw new AuthorityRefusal("the name of " + owner + " holds a control character");
    }
  }

  /** Two such names may be one role's or two, and a wrong guess gives one's calls to the other. */
  public static void checkSpelling(String role, String known) throws AuthorityRefusal {
    if (!Names.sameLetters(role, known)) {
      throw new AuthorityRefusal(
          "\"%s\" differs from the role \"%s\" only in its accents. Spell it as that is, or if it is another role, add a word to its name"
              .formatted(role, known));
    }
  }

  private static boolean isControl(int character) {
    return Character.isISOControl(character)
        || (character >= 0x2028 && character <= 0x202E)
        || (character >= 0x2066 && character <= 0x2069);
  }

  private static boolean hasSoundKeys(Certificate.Claims claims) {
    return Ed25519.isValidKey(claims.signingKey())
        && (claims.role() != Role.DEVICE || canBeSealedTo(claims.encryptionKey()));
  }

  /** Sealing to a small-order key fails, which would trouble whoever wraps keys for a ward. */
  private static boolean canBeSealedTo(byte[] key) {
    byte[] anyScalar = new byte[X25519.SCALAR_SIZE];
    return X25519.calculateAgreement(anyScalar, 0, key, 0, new byte[X25519.POINT_SIZE], 0);
  }
}
