package org.chainmail.web.compiler;

import org.teavm.extension.spi.substitution.SubstitutionPolicy;
import org.teavm.extension.spi.substitution.SubstitutionSink;

/**
 * Where a class {@code org.chainmail.web.standin.NAME} exists, the browser runs it in place of
 * {@code NAME}. That is for whole classes that TeaVM lacks, or that call a JVM's libraries.
 */
public final class StandIns implements SubstitutionPolicy {
  @Override
  public void contribute(SubstitutionSink sink) {
    sink.selectClasses(
            name -> !name.startsWith("org.teavm.") && !name.startsWith("org.chainmail.web."))
        .packagePrefix("org.chainmail.web.standin");
  }
}
