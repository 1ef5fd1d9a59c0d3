package org.chainmail.web.js;

import org.teavm.jso.JSFunctor;
import org.teavm.jso.JSObject;
import org.teavm.jso.core.JSPromise;
import org.teavm.jso.core.JSString;
import org.teavm.jso.typedarrays.Int8Array;

/** What host/worker/main.js gives the Java code. */
public interface Browser extends JSObject {
  @JSFunctor
  interface Action extends JSObject {
    void run();
  }

  /** The text of site.json. */
  JSPromise<JSString> site();

  /** Empty storage, in place of whatever there was. It fails with words for the user. */
  JSPromise<Table> openNew();

  JSPromise<JSObject> wipe();

  /** Rows of "0" and "1", one to a line. */
  JSPromise<JSString> drawQr(String text);

  /** No text if the photo shows no symbol. */
  JSPromise<JSString> readQr(Int8Array photo);

  /** Ends this worker, with all that it holds in memory, and starts another after a pause. */
  void restart(String why, int pauseMillis);

  /** Has a stay at a shared PC stored, in place of what was stored for it before. */
  void keepStay(String json);

  void forgetStay(String name);

  /** So that the screen of a shared PC can say why it has locked. */
  void onSignInRevoked();

  /** As soon as the events that have already arrived are in. */
  void soon(Action action);

  String localTime(double unixMillis);
}
