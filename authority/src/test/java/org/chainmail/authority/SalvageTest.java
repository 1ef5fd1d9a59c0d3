package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.chainmail.authority.Hospital.Keys;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.HandBack;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.directory.DirectoryState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a restored authority takes back from a device. */
class SalvageTest {
  private static final UserId BEN = new UserId("ben");
  private static final UserId CY = new UserId("cy");

  private Hospital hospital;
  private Signer ann;
  private Certificate bensPhone;
  private Certificate bensSpareKey;
  private UserId role;
  private byte[] backup;

  @BeforeEach
  void backUp(@TempDir Path root) throws Exception {
    hospital = new Hospital(root);
    hospital.patience = Duration.ZERO;
    ann = hospital.device("ann");
    bensPhone = hospital.enrol("ben");
    Keys spare = new Keys(Certificate.noSigningKey(), Keys.fresh().encryption());
    bensSpareKey = hospital.redeem(hospital.invite("ben"), spare).certificate();
    hospital.enrol("cy");
    role = order(ann.certificate().subject()).role();
    backup = Files.readAllBytes(file());
  }

  @AfterEach
  void stop() throws IOException {
    hospital.close();
  }

  @Test
  void aRevokedPhoneRetiresItsSpareKeyAgainAndARepeatChangesNothing() throws IOException {
    hospital.operator().revoke(BEN, bensPhone.id());
    DirectoryChange.Builder held = restore();

    handBack(held);
    long bytes = Files.size(file());
    handBack(held);

    assertThat(directory().devices(BEN)).isEmpty();
    assertThat(directory().retiredSpareKeys(BEN)).containsExactly(bensSpareKey);
    assertThat(file()).hasSize(bytes);
  }

  @Test
  void nothingThatTheAuthorityDidNotSignIsTakenAndNoCertificateFromADevice() throws Exception {
    Certificate later = hospital.enrol("cy");
    restore();
    SigningKey forger = SigningKey.generate(Ed25519.fastest());

    handBack(
        DirectoryChange.newBuilder()
            .addRevocations(Protos.bytes(Revocation.departure(BEN, 1, forger).encode()))
            .addUninvited("ben")
            .addCertificates(Protos.bytes(later.encode())));

    assertThat(file()).hasBinaryContent(backup);
  }

  @Test
  void theLostPolicyAndRotaTakeThePlaceOfThoseThatTheyReplaced() throws IOException {
    order(BEN);

    handBack(restore());

    assertInForce(BEN);
  }

  @Test
  void anOrderSinceTheRestoreOutranksAllThatWereLost() throws IOException {
    order(BEN);
    Rota lost = order(ann.certificate().subject());
    DirectoryChange.Builder held = restore();
    order(CY);

    handBack(held);

    assertInForce(CY);
    assertThat(directory().decrees().rota(role).orElseThrow().serial())
        .isGreaterThan(lost.serial());
  }

  @Test
  void theSameOrderReplacesOneWhoseSuccessorNobodyHandedBack() throws IOException {
    order(BEN);
    handBack(restore().clearDecreed());

    order(ann.certificate().subject());

    assertInForce(ann.certificate().subject());
  }

  private void assertInForce(UserId user) {
    RecordsPolicy policy = directory().decrees().policy().orElseThrow();
    Rota rota = directory().decrees().rota(role).orElseThrow();
    assertThat(policy.keeper()).contains(user);
    assertThat(rota.people()).containsExactly(user);
    assertThat(List.of(policy.id(), rota.id())).noneMatch(directory()::isRevoked);
    assertThat(policy.serial()).isGreaterThan(directory().replacedDecrees(RecordsPolicy.SUBJECT));
  }

  /** Makes the user the keeper, and the only one on the rota. */
  private Rota order(UserId user) throws IOException {
    hospital.operator().nameKeeper(Optional.of(user), false);
    return hospital
        .operator()
        .listRoles(List.of(ListRole.newBuilder().setName("ICU").addPeople(user.name()).build()))
        .getFirst();
  }

  /** Gives what a device held before. */
  private DirectoryChange.Builder restore() throws IOException {
    DirectoryChange.Builder held =
        DirectoryChange.newBuilder().setDecreed(directory().decrees().all());
    directory().revocations(0).forEach(it -> held.addRevocations(Protos.bytes(it.encode())));
    hospital.stop();
    Files.write(file(), backup);
    hospital.start(hospital.folder());
    return held;
  }

  private void handBack(DirectoryChange.Builder held) throws IOException {
    hospital.ask(
        ann, AuthorityRequest.newBuilder().setHandBack(HandBack.newBuilder().addChanges(held)));
  }

  private DirectoryState directory() {
    return hospital.authority.directory();
  }

  private Path file() {
    return hospital.folder().resolve(DirectoryLog.FILE_NAME);
  }
}
