package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.get;

import org.chainmail.client.Device;
import org.chainmail.client.people.OwnDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ThiefsRevocationTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  void holdingADeviceInItsFirstTenMinutesIsNotEnoughToRevokeItsOwnersOthers() {
    Device laptop = hospital.device("ann");
    Device stolen = hospital.device("ann");

    get(stolen.revoke(laptop.certificate().id()).exceptionally(_ -> null));

    assertThat(get(stolen.ownDevices()))
        .map(OwnDevice::id)
        .as("the owner's devices")
        .contains(laptop.certificate().id());
  }
}
