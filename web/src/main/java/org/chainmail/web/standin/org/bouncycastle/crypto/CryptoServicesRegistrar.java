package org.chainmail.web.standin.org.bouncycastle.crypto;

import java.security.SecureRandom;
import org.bouncycastle.crypto.CryptoServiceProperties;

/** A browser has one source of randomness, and no policy on algorithms to consult. */
public final class CryptoServicesRegistrar {
  private CryptoServicesRegistrar() {}

  public static SecureRandom getSecureRandom() {
    return new SecureRandom();
  }

  public static SecureRandom getSecureRandom(SecureRandom given) {
    return given;
  }

  public static void checkConstraints(CryptoServiceProperties service) {}
}
