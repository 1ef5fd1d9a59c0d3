package org.chainmail.cli;

import java.util.List;
import org.chainmail.client.Device;
import org.chainmail.client.Notice;
import org.chainmail.client.people.OwnDevice;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "devices", description = "List the devices enrolled in your name, or revoke one.")
final class DevicesCommand extends DeviceAction {
  @Option(
      names = "--revoke",
      paramLabel = "ID",
      description = "For good. Give 8 or more digits of its id.")
  @Nullable String revoked;

  @Option(names = "--dismiss", description = "You have read the notices, so stop showing them.")
  boolean dismiss;

  @Mixin ProofOptions proof;

  @Override
  int run(Device device) throws Exception {
    if (dismiss) {
      for (Notice notice : device.notices().get()) {
        device.dismissNotice(notice.id()).get();
      }
      tell("Dismissed.");
      if (revoked == null) {
        return Exit.DONE;
      }
    }
    List<OwnDevice> own = device.ownDevices().get();
    if (revoked == null) {
      own.forEach(each -> show("", each, device));
      return Exit.DONE;
    }
    OwnDevice chosen = Ids.only(own, OwnDevice::id, revoked, "chainmail devices");
    device.revoke(chosen.id(), proof.obtain(this::tell)).get();
    show("revoked ", chosen, device);
    return Exit.DONE;
  }

  private void show(String verb, OwnDevice own, Device device) {
    boolean current = own.id().equals(device.certificate().id());
    print(
        "%s%s  %s%s"
            .formatted(
                verb,
                OwnDevice.fingerprint(own.id()),
                Wording.device(own.label(), own.enrolledAtMillis(), own.lastUsedAtMillis()),
                own.exposed()
                    ? "  (spare key that opens only earlier messages: run 'chainmail recover', then 'chainmail spare-key')"
                    : own.spareKey() ? "  (spare key)" : current ? "  (this device)" : ""),
        new JsonObject()
            .put("device", own.id())
            .put("current", current)
            .put("spare_key", own.spareKey())
            .put("exposed", own.exposed())
            .put("label", own.label())
            .put("enrolled", Wording.instant(own.enrolledAtMillis()))
            .put("last_used", Wording.instant(own.lastUsedAtMillis())));
  }
}
