package org.chainmail.client.content;

import java.util.Optional;
import java.util.function.Function;
import org.chainmail.client.Message;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;

/** The remarks by which an {@link Alert} is taken, given back and passed on. */
public final class AlertRemarks {
  private static final String TAKER = "taker";
  private static final String COPY = "copy";

  private AlertRemarks() {}

  public static Content taking(Message alert) {
    return on(alert, Citation.Kind.TAKEN);
  }

  /** Its author's word that someone on call, who may be no member, has acknowledged its copy. */
  public static Content takingFor(UserId onCall, Message alert) {
    return taking(alert).with(Extension.of(TAKER, new Encoder().name(onCall.name()).toBytes()));
  }

  public static Content givingBack(Message alert) {
    return on(alert, Citation.Kind.GIVEN_BACK);
  }

  /** {@code copy} is the call on the role. With none, that could not be made. */
  public static Content passingOn(Message alert, Optional<Place> copy) {
    Content remark = on(alert, Citation.Kind.ESCALATED);
    if (copy.isEmpty()) {
      return remark;
    }
    Encoder out = new Encoder();
    copy.get().write(out);
    return remark.with(Extension.of(COPY, out.toBytes()));
  }

  public static Optional<UserId> takerIn(Content remark) {
    return read(remark, TAKER, UserId::read);
  }

  static Optional<Place> copyIn(Content remark) {
    return read(remark, COPY, Place::read);
  }

  private static Content on(Message alert, Citation.Kind kind) {
    return Content.of("").citing(Citation.of(kind, alert));
  }

  private static <T> Optional<T> read(Content remark, String name, Function<Decoder, T> reader) {
    return remark
        .extension(name)
        .flatMap(
            it ->
                MalformedException.orEmpty(
                    () -> Optional.of(Decoder.whole(it.data().toByteArray(), name, reader))));
  }
}
