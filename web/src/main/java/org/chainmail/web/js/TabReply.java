package org.chainmail.web.js;

import org.teavm.jso.JSObject;
import org.teavm.jso.JSProperty;
import org.teavm.jso.typedarrays.Int8Array;

/** An answer on its way to a tab: host/worker/calls.js. */
public interface TabReply extends JSObject {
  void last(int status, Int8Array bytes);

  void part(Int8Array bytes, Browser.Action onTaken);

  void abort();

  @JSProperty
  void setOnGone(Browser.Action action);
}
