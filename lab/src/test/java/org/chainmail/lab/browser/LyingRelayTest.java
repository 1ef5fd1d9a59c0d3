package org.chainmail.lab.browser;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.chainmail.client.Credentials;
import org.chainmail.client.DeviceFolder;
import org.chainmail.lab.liar.CompromisedHospital;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a ward of two with two messages, on a relay that does as the test says. */
abstract class LyingRelayTest extends BrowserTest {
  CompromisedHospital hospital;
  Clinician doctor;
  Clinician nurse;
  ConversationId ward;
  final Map<Path, Credentials> keysByHome = new HashMap<>();

  @BeforeEach
  void startWard() throws IOException {
    hospital = new CompromisedHospital(dir.resolve("hospital"));
    doctor = enrol("Dr Tomas Weber");
    nurse = enrol("Priya Raman");
    ward = nurse.found("Ward 7", doctor);
    nurse.say(ward, "Bed 4 is due heparin at 08:00");
    doctor.say(ward, "Checking the platelets first");
  }

  @Override
  void provision(Path home, String login, String name) throws IOException {
    Credentials keys = hospital.enrol(login, name);
    keysByHome.put(home, keys);
    DeviceFolder.create(home, keys);
  }

  @AfterEach
  void stopHospital() throws IOException {
    hospital.close();
  }
}
