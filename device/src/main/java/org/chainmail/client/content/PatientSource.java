package org.chainmail.client.content;

import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;

/**
 * The message whose author chose the patient that a reply only inherited, however many replies lie
 * between. If that is withdrawn, the patient goes from the reply too.
 *
 * @param first its first version
 * @param order that of the version which chose the patient
 */
record PatientSource(UserId author, Hash first, long order) {
  private static final String EXTENSION = "patient-source";

  /** For a reply that takes the patient of this version. */
  static PatientSource behind(Message version) {
    Content said = version.content().orElseThrow();
    return in(said)
        .orElseGet(
            () ->
                new PatientSource(
                    version.author(),
                    Version.after(version).first().map(Citation::hash).orElse(version.hash()),
                    said.extension(Patient.EXTENSION)
                        .flatMap(Extension::keptFrom)
                        .or(() -> said.version().map(Version::order))
                        .orElse(0L)));
  }

  /** Empty once a later version has chosen a patient of its own, or none. */
  static Optional<PatientSource> in(Content content) {
    return content
        .extension(EXTENSION)
        .filter(
            source ->
                content
                    .extension(Patient.EXTENSION)
                    .filter(patient -> patient.keptFrom().equals(source.keptFrom()))
                    .isPresent())
        .flatMap(
            source ->
                MalformedException.orEmpty(
                    () ->
                        Optional.of(
                            Decoder.whole(
                                source.data().toByteArray(), EXTENSION, PatientSource::read))));
  }

  Extension toExtension() {
    byte[] data = new Encoder().name(author.name()).hash(first).u64(order).toBytes();
    return Extension.of(EXTENSION, data).asLasting();
  }

  private static PatientSource read(Decoder in) {
    return new PatientSource(UserId.read(in), in.hash(), in.u64());
  }
}
