package org.chainmail.client.host;

import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Function;
import org.chainmail.client.Device;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.content.Parts;

/** Makes a file on a device's thread, and writes it on the caller's. */
public final class PartsWriter {
  private PartsWriter() {}

  /** Blocks. Gives the file once it is whole. */
  public static <P extends Parts> P write(
      Device device, Function<DeviceCore, P> start, OutputStream out) throws IOException {
    CoreThread thread = LocalDevice.threadOf(device);
    P file = thread.call(start).join();
    while (!file.isWhole()) {
      out.write(thread.<byte[]>ask((_, part) -> file.next(part)).join());
    }
    out.flush();
    return file;
  }
}
