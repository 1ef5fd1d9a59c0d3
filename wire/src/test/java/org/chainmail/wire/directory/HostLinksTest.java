package org.chainmail.wire.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.protocol.Role;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;
import org.junit.jupiter.api.Test;

class HostLinksTest {
  @Test
  void everyNodeNumbersTheHostsAlikeHoweverItsSettingsListThem() {
    Identity node = Issuer.generate().newIdentity(Role.RELAY, "n1");
    List<HostAndPort> hosts =
        Stream.of("east.example:7001", "east.example:7002", "west.example:7001")
            .map(HostAndPort::fromString)
            .toList();

    for (List<HostAndPort> listed : Collections2.permutations(hosts)) {
      try (HostLinks links = new HostLinks(node, listed)) {
        assertThat(links.addresses()).isEqualTo(hosts);
      }
    }
  }
}
