package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.summary;
import static org.chainmail.lab.client.Hospital.texts;

import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Send;
import org.chainmail.client.Summary;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReturnerTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aChatThatBecomesAWardKeepsAReturnerAndDropsALeaver(boolean byAdding) {
    Device ada = hospital.device("ada");
    UserId ben = hospital.device("ben").user();
    UserId gone = hospital.device("gone").user();
    Conversation withBen = get(ada.create("", List.of(ben)));
    Conversation withGone = get(ada.create("", List.of(gone)));
    hospital.order(
        authority -> {
          authority.revokeLeaver(ben);
          authority.revokeLeaver(gone);
          Order returning = Order.newBuilder().setUser(ben.name()).setReturning(true).build();
          authority.draft(List.of(returning)).apply();
        });
    Device back = hospital.device("ben");
    UserId cleo = hospital.device("cleo").user();
    saved(withBen.send("welcome back"));

    for (Conversation chat : List.of(withBen, withGone)) {
      saved(byAdding ? chat.add(cleo) : chat.rename("Bed 4"));
      saved(chat.send("stop dose"));
    }

    assertThat(summary(ada, withBen).members()).containsKey(ben);
    assertThat(summary(ada, withGone).members()).doesNotContainKey(gone);
    eventually(() -> texts(back, withBen).contains("stop dose"));
  }

  @Test
  void aSenderIsNoLongerToldThatAPartnerHasLeftOnceHeIsBack() {
    Device ada = hospital.device("ada");
    UserId ben = hospital.device("ben").user();
    Summary chat = summary(ada, get(ada.create("", List.of(ben))));
    hospital.order(authority -> authority.revokeLeaver(ben));
    eventually(() -> !get(ada.colleagues().audience(chat)).absent().isEmpty());
    Order returning = Order.newBuilder().setUser(ben.name()).setReturning(true).build();
    hospital.order(authority -> authority.draft(List.of(returning)).apply());

    hospital.device("ben");

    assertThat(get(ada.colleagues().audience(chat)).cautions()).isEmpty();
  }

  @Test
  void aWardThatWasQueuedOfflineKeepsSomeoneWhoHadLeftAndReturnedMeanwhile() {
    Device ada = hospital.device("ada");
    UserId ben = hospital.device("ben").user();
    saved(get(ada.create("Notes", List.of())).send("connected once"));
    ada.suspend();
    hospital.order(
        authority -> {
          authority.revokeLeaver(ben);
          Order returning = Order.newBuilder().setUser(ben.name()).setReturning(true).build();
          authority.draft(List.of(returning)).apply();
        });
    Device back = hospital.device("ben");
    Conversation ward =
        get(ada.found(NewConversation.ofAdmins("Bed 4", List.of(ben)))).conversation();
    Send first = ward.send("give dose");

    ada.resume();
    saved(first);
    saved(ward.send("stop dose"));

    assertThat(summary(ada, ward).members()).containsKey(ben);
    eventually(() -> texts(back, ward).equals(List.of("give dose", "stop dose")));
  }
}
