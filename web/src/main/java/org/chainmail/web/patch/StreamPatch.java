package org.chainmail.web.patch;

import com.google.common.collect.AbstractIterator;
import java.util.Iterator;
import java.util.Spliterators;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.chainmail.web.compiler.Patch;
import org.jspecify.annotations.Nullable;

/** TeaVM's own takes each step before it is asked for. */
@Patch("java.util.stream.Stream")
public final class StreamPatch {
  private StreamPatch() {}

  @Patch.Static
  public static <T> Stream<T> iterate(T seed, UnaryOperator<T> step) {
    return iterate(seed, _ -> true, step);
  }

  @Patch.Static
  public static <T> Stream<T> iterate(T seed, Predicate<? super T> goesOn, UnaryOperator<T> step) {
    Iterator<T> values =
        new AbstractIterator<>() {
          private Supplier<T> next = () -> seed;

          @Override
          protected @Nullable T computeNext() {
            T value = next.get();
            next = () -> step.apply(value);
            return goesOn.test(value) ? value : endOfData();
          }
        };
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(values, 0), false);
  }
}
