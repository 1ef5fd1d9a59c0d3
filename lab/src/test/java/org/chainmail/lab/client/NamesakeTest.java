package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.time.Duration;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NamesakeTest {
  @RegisterExtension final Hospital hospital = new Hospital(NamesakeTest.class);

  @Test
  void aNewcomerWithNoStaffNumberIsNotInvitedToAColleaguesLogin() throws IOException {
    UserId colleague = hospital.enrol("jsmith").signer().certificate().subject();

    try (AuthorityClient authority = hospital.cluster().connectToAuthority()) {
      String name = authority.person(colleague).orElseThrow().getName();
      assertThat(catchThrowable(() -> authority.invite(colleague, name, Duration.ofDays(1))))
          .as("the newcomer's invitation")
          .isNotNull();
    }
  }

  @Test
  void norIfTheOperatorGivesNoName() throws IOException {
    UserId colleague = hospital.enrol("asmith").signer().certificate().subject();

    try (AuthorityClient authority = hospital.cluster().connectToAuthority()) {
      assertThat(catchThrowable(() -> authority.invite(colleague, "", Duration.ofDays(1))))
          .as("the newcomer's invitation")
          .isNotNull();
    }
  }
}
