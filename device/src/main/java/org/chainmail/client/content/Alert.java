package org.chainmail.client.content;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Payload;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;

/**
 * The terms of an urgent message that one person takes for everyone.
 *
 * @param patience for how long the ward has it to itself, and then the role as well
 * @param role the name of the on-call role to which it goes on
 * @param earlierTakers of other alerts that this one outdates. Each must answer it, whoever takes
 *     it
 */
public record Alert(Duration patience, Optional<String> role, List<UserId> earlierTakers) {
  private static final String EXTENSION = "alert";
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(10);
  private static final Duration MOST_PATIENCE = Duration.ofHours(4);
  private static final int MOST_NAME_BYTES = 255;

  public static final Alert USUAL = new Alert(Duration.ofMinutes(5), Optional.empty(), List.of());

  public Alert {
    if (patience.compareTo(LEAST_PATIENCE) < 0 || patience.compareTo(MOST_PATIENCE) > 0) {
      throw new MalformedException("an alert waits from 10 seconds to 4 hours for a taker");
    }
    if (role.filter(it -> it.isBlank() || Payload.utf8(it).length > MOST_NAME_BYTES).isPresent()) {
      throw new MalformedException("there is no on-call role of that name");
    }
  }

  public Alert after(Duration other) {
    return new Alert(other, role, earlierTakers);
  }

  public Alert then(String roleName) {
    return new Alert(patience, Optional.of(roleName), earlierTakers);
  }

  public Alert outdating(Collection<UserId> takers) {
    return new Alert(patience, role, takers.stream().distinct().sorted().toList());
  }

  /** It lasts, so that a correction is an alert too. */
  Extension toExtension() {
    Encoder out = new Encoder().u64(patience.toMillis());
    out.optional(role, (name, to) -> to.blob(Payload.utf8(name)));
    return Extension.of(EXTENSION, out.list(earlierTakers, UserId::write).toBytes()).asLasting();
  }

  static Optional<Alert> in(Content content) {
    return content
        .extension(EXTENSION)
        .flatMap(
            it ->
                MalformedException.orEmpty(
                    () ->
                        Optional.of(
                            Decoder.whole(it.data().toByteArray(), EXTENSION, Alert::read))));
  }

  private static Alert read(Decoder in) {
    return new Alert(
        Duration.ofMillis(in.u64()),
        in.optional(it -> new String(it.blob(), UTF_8)),
        in.list(UserId::read));
  }
}
