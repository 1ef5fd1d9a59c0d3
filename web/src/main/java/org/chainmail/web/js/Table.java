package org.chainmail.web.js;

import org.teavm.jso.JSObject;
import org.teavm.jso.JSProperty;
import org.teavm.jso.core.JSArray;
import org.teavm.jso.typedarrays.Int8Array;

/** Encrypted values in the order of their keys: host/worker/table.js. */
public interface Table extends JSObject {
  interface Row extends JSObject {
    @JSProperty
    Int8Array getKey();

    @JSProperty
    Int8Array getValue();
  }

  /** Both ends are included. */
  JSArray<Row> range(Int8Array from, Int8Array through, int limit);

  void put(Int8Array key, Int8Array value);

  void remove(Int8Array from, Int8Array through);

  /** Returns once all that was written is on disk. */
  void commit();

  void shrink();

  /** The next worker leaves it alone, and lets its owner join again. */
  void markDamaged();

  Int8Array disguise(String name);
}
