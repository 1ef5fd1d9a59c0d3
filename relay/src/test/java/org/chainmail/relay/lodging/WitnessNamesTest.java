package org.chainmail.relay.lodging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.wire.directory.ListedWitness;
import org.junit.jupiter.api.Test;

class WitnessNamesTest {
  private final WitnessNames unnamed = new WitnessNames(List::of);

  @Test
  void anAddressCountsOnlyForTheWitnessThatIsListedThere() {
    var names = new WitnessNames(() -> List.of(listed("w2", "b:1"), listed("w3", "c:1")));

    assertThat(names.admit("c:1", "w2")).contains("it leads to w2, and is listed for w3");
    assertThat(names.admit("b:1", "w2")).isEmpty();
    assertThat(names.admit("c:1", "w3")).isEmpty();
  }

  @Test
  void aWitnessCountsAtItsNewAddressOnceTheOldOneNoLongerDoes() {
    assertThat(unnamed.admit("a:1", "w1")).isEmpty();
    assertThat(unnamed.admit("a:1", "w1")).isEmpty();
    assertThat(unnamed.admit("b:1", "w1")).contains("it leads to w1, as a:1 does");

    unnamed.retain(List.of("b:1"));
    assertThat(unnamed.admit("b:1", "w1")).isEmpty();
  }

  @Test
  void twoWitnessesThatSwapAddressesBothCountAgain() {
    unnamed.admit("a:1", "w1");
    unnamed.admit("b:1", "w2");

    assertThat(unnamed.admit("a:1", "w2")).isPresent();
    assertThat(unnamed.admit("b:1", "w1")).isEmpty();
    assertThat(unnamed.admit("a:1", "w2")).isEmpty();
  }

  @Test
  void aWitnessWhoseAddressIsListedForAnotherCountsOnlyAtItsNewOne() {
    List<ListedWitness> list = new ArrayList<>(List.of(listed("w1", "a:1")));
    var names = new WitnessNames(() -> list);
    names.admit("a:1", "w1");

    list.set(0, listed("w4", "a:1"));
    list.add(listed("w1", "b:1"));
    names.retain(List.of("a:1", "b:1"));

    assertThat(names.counts("a:1")).isFalse();
    assertThat(names.admit("b:1", "w1")).isEmpty();
  }

  private static ListedWitness listed(String name, String address) {
    return new ListedWitness(name, HostAndPort.fromString(address), "");
  }
}
