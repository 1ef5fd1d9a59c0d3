package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.summary;
import static org.chainmail.lab.client.Hospital.texts;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Send;
import org.chainmail.client.Trouble;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.Suspend;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SuspensionTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  void nothingIsDeliveredOrAcceptedUntilItIsUndoneAndThenNothingIsMissing() {
    Device doctor = hospital.device("doctor");
    Device nurse = hospital.device("nurse");
    Conversation ward = found(doctor, nurse, hospital.device("porter"));
    Conversation hers = nurse.conversation(ward.id());
    saved(ward.send("before"));
    assertThat(texts(nurse, ward)).containsExactly("before");

    suspend(nurse, false);
    eventually(() -> nurse.trouble().equals(Optional.of(Trouble.SUSPENDED)));
    Send held = hers.send("hers");
    saved(ward.send("meanwhile"));

    assertThat(get(doctor.colleagues().audience(summary(doctor, ward))).cautions())
        .singleElement()
        .asString()
        .endsWith("has been suspended, and will get nothing meanwhile.");
    assertThat(texts(doctor, ward)).containsExactly("before", "meanwhile");
    assertThat(get(hers.summary()).head().index()).isLessThan(summary(doctor, ward).head().index());

    suspend(nurse, true);
    saved(held);
    assertThat(texts(nurse, ward)).containsExactly("before", "meanwhile", "hers");
    assertThat(nurse.trouble()).isEmpty();
    assertThat(get(nurse.notices())).isEmpty();
    assertThat(get(doctor.colleagues().audience(summary(doctor, ward))).cautions()).isEmpty();
  }

  @Test
  void aRoleGoesToItsBackupAndThenToTheRestOfItsRota() {
    Device holder = hospital.device("holder");
    Device backup = hospital.device("backup");
    Device third = hospital.device("third");
    String name = "Renal " + holder.user();
    ListRole.Builder rota = ListRole.newBuilder().setName(name);
    List.of(holder, backup, third).forEach(it -> rota.addPeople(it.user().name()));
    hospital.order(it -> it.listRoles(List.of(rota.build())));
    Supplier<Duty> duty = () -> get(third.onCall().search(name, 1)).getFirst();
    UserId role = duty.get().role();
    get(holder.onCall().handOver(role, holder.user(), Optional.of(backup.user())));

    suspend(third, false);
    assertThatThrownBy(() -> get(holder.onCall().handOver(role, third.user(), Optional.empty())))
        .hasMessageContaining("suspended");
    suspend(third, true);

    suspend(holder, false);
    eventually(() -> duty.get().firstCalled().equals(List.of(backup.user())));

    suspend(backup, false);
    eventually(() -> duty.get().firstCalled().contains(third.user()));
  }

  private void suspend(Device device, boolean undo) {
    hospital.order(
        it -> it.suspend(Suspend.newBuilder().addUsers(device.user().name()).setUndo(undo)));
  }
}
