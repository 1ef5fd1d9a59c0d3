package org.chainmail.device.host;

import java.util.function.Consumer;
import java.util.function.Function;
import org.chainmail.client.ChainmailException;

/**
 * Takes the result of a command, once. It may be called in mid-step, so it must only pass the
 * result on. Neither method is called if the device ends first.
 */
public interface Callback<T> {
  void accept(T value);

  void fail(ChainmailException why);

  default void fail(String why) {
    fail(new ChainmailException(why));
  }

  /** Whether nobody wants the result any more, so that a long job may stop. */
  default boolean isCancelled() {
    return false;
  }

  static <T> Callback<T> of(Consumer<T> onValue, Consumer<ChainmailException> onFailure) {
    return new Callback<>() {
      @Override
      public void accept(T value) {
        onValue.accept(value);
      }

      @Override
      public void fail(ChainmailException why) {
        onFailure.accept(why);
      }
    };
  }

  /** For an earlier stage of the same job, whose failure is this one's. */
  default <S> Callback<S> after(Consumer<S> next) {
    return of(next, this::fail);
  }

  default <S> Callback<S> from(Function<S, T> convert) {
    return after(value -> accept(convert.apply(value)));
  }
}
