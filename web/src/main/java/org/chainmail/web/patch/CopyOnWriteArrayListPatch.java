package org.chainmail.web.patch;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.chainmail.web.compiler.Patch;

/** TeaVM's own throws. */
@Patch("java.util.concurrent.CopyOnWriteArrayList")
public final class CopyOnWriteArrayListPatch {
  private CopyOnWriteArrayListPatch() {}

  public static <E> boolean removeIf(List<E> list, Predicate<? super E> unwanted) {
    List<E> kept = new ArrayList<>(list);
    boolean changed = kept.removeIf(unwanted);
    list.clear();
    list.addAll(kept);
    return changed;
  }
}
