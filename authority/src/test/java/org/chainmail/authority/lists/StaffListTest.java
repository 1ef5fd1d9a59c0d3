package org.chainmail.authority.lists;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.protocol.Level;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaffListTest {
  private static final StaffPlan.Terms TERMS =
      new StaffPlan.Terms(
          Set.of(),
          Set.of(),
          Order.getDefaultInstance(),
          true,
          false,
          false,
          Optional.of(Duration.ofDays(1)),
          Level.NEWEST);

  private static final List<String> STAFF = List.of("zoe: Zoë O'Neil", "bob: Bob Ray, RN");
  private static final String PLAIN = "user,name\nzoe,Zoë O'Neil\nbob,\"Bob Ray, RN\"\n";

  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        PLAIN,
        "\uFEFFUser Name;Ward;Full Name\r\nZOE;7;Zoë O'Neil\r\n;;\r\n bob ;8;Bob Ray, RN",
        "Staff list, January\n\nName\tLogin\nZoë O'Neil\tzoe\nBob Ray, RN\tbob\n",
        "sep=;\nE-mail;First name;Surname;user\nz@x.org;Zoë;O'Neil;zoe\nb@x.org;Bob;Ray, RN;bob\n",
        "\"user\";\"name\"\n\"zoe\";\"Zoë\nO'Neil\"\n\"bob\";\"Bob Ray, RN\"\n",
        "Login;Name;First name\nzoe;O'Neil;Zoë\nbob;Ray, RN;Bob\n",
        "Login;Name;Surname\nzoe;Zoë;O'Neil\nbob;Bob;Ray, RN\n",
        "Login;Name;First name\nzoe;Zoe\u0308 O'Neil;Zoë\nbob\u200B;Bob Ray, RN;Bob\n",
        PLAIN + "Total,2\n",
        PLAIN + PLAIN
      })
  void readsWhatASpreadsheetSaves(String text) throws IOException {
    assertThat(people(read(text, UTF_8))).isEqualTo(STAFF);
  }

  @Test
  void readsUnicodeAndGuessesNoOtherEncoding() throws IOException {
    assertThat(people(read(PLAIN, UTF_16))).isEqualTo(STAFF);
    assertThatThrownBy(() -> read(PLAIN, Charset.forName("windows-1252")))
        .hasMessageContainingAll("line 2", "--encoding");
  }

  @Test
  void columnsCanBeNamed() throws IOException {
    Path file = Files.writeString(folder.resolve("f"), PLAIN.replace("user,name", "Kürzel,Wer"));
    assertThatThrownBy(() -> StaffList.read(file, SheetFormat.USUAL, null, null))
        .hasMessageContaining("--user-column");
    assertThat(
            people(StaffList.read(file, new SheetFormat(UTF_8, "kürzel", List.of()), "Wer", null)))
        .isEqualTo(STAFF);
  }

  @Test
  void everyWrongRowIsNamedByItsLine() {
    String text =
        "user,name\nzoe,\"Zoë\nA\"\n\nzoe,Zoë B\nno good,X\nbob,Ray, Bob\nc,\"open\nd,D\n";
    assertThatThrownBy(() -> read(text, UTF_8))
        .hasMessageContainingAll(
            "line 5: zoe is already the user name of Zoë A",
            "line 6: \"no good\" will not do",
            "line 7: it has more cells",
            "line 8: a quote is never closed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "b,B,\"nights only\nc,C,\nd,D,\"locum\"\n",
        "b,B,\"nights only\nc,C,height 5'10\"\n",
        "b,\"B,x\nc,C\",x\n",
        "b,B,\"nights only\n\"c\",C\n",
        "b,\"B\nc,C,\nd,D 5'10\",\n",
        "\"b\nc,C,\nd\",D,\n"
      })
  void aStrayQuoteThatWouldSwallowRowsIsRefused(String rows) {
    assertThatThrownBy(() -> read("user,name,notes\na,A,\n" + rows + "e,E,\n", UTF_8))
        .hasMessageContaining("line 3: a quote");
  }

  @Test
  void aCellMayHoldSeveralLinesWithSeparators() throws IOException {
    String text =
        "user,address,name,ward\nzoe,\"Flat 1, 2 High St,\nLeeds\",Zoë O'Neil,7\nbob,,\"Bob Ray, RN\",8\n";
    assertThat(people(read(text, UTF_8))).isEqualTo(STAFF);
  }

  @Test
  void aLineOfAnAddressIsNoRowThoughItHasAsManySeparators() throws IOException {
    String text =
        "user,name,address\nzoe,Zoë O'Neil,\"Flat 1\n2 High St, Leeds, LS1\"\nbob,\"Bob Ray, RN\",\n";
    assertThat(people(read(text, UTF_8))).isEqualTo(STAFF);
  }

  @Test
  void nobodyLeavesWhoseLoginIsInsideACellOfSeveralLines() throws IOException {
    StaffList list = read("user,name,notes\na,A,\"see HR\nB\nc,C 5'10\"\nd,D,\n", UTF_8);
    List<PersonRecord> staff =
        Stream.of("a", "b", "c", "d", "e")
            .map(user -> PersonRecord.newBuilder().setUser(user).build())
            .toList();

    assertThatThrownBy(() -> StaffPlan.of(staff, list, TERMS))
        .hasMessageContainingAll(": 2\n", "line 2: b is named only", "line 2: c is named only");
  }

  @Test
  void aTownIsNoRowAndALeaverMayStillBeSomeonesManager() throws IOException {
    StaffList list =
        read(
            """
            name,ward,user,address,number,manager
            Ada,7,ada,"1 High St
            Flat 2, Headingley, Leeds, LS1",1,ben
            Cy,7,cy,"2 High St
            LS1 4AB",2,ben
            Di,7,di,,3,
            """,
            UTF_8);
    List<PersonRecord> staff = List.of(PersonRecord.newBuilder().setUser("ben").build());

    assertThat(people(list)).containsExactly("ada: Ada", "cy: Cy", "di: Di");
    assertThat(StaffPlan.of(staff, list, TERMS).count(StaffPlan.Change.LEAVES)).isOne();
  }

  @Test
  void belowLevelFourANewLoginIsHeldAndItsOwnerStays() throws IOException {
    StaffList list = read("login,name,staff no\nnbrook,Nora Brook,2\n", UTF_8);
    PersonRecord nora =
        PersonRecord.newBuilder().setUser("nhale").setName("Nora Hale").setStaffNumber("2").build();
    StaffPlan.Terms terms =
        new StaffPlan.Terms(
            Set.of(),
            Set.of(),
            Order.getDefaultInstance(),
            false,
            false,
            true,
            Optional.empty(),
            Level.THREE);

    StaffPlan plan = StaffPlan.of(List.of(nora), list, terms);

    assertThat(plan.steps()).isEmpty();
    assertThat(plan.held()).containsExactly("line 2: the login nbrook needs feature level 4");
  }

  @Test
  void anAddressWithAnApostropheIsALogin() throws IOException {
    assertThat(people(read("Email,Name\nNiamh.O’Keeffe@example.org,Niamh\n", UTF_8)))
        .containsExactly("niamh.o'keeffe@example.org: Niamh");
  }

  private static List<String> people(StaffList list) {
    return list.people().stream().map(it -> it.user() + ": " + it.displayName()).toList();
  }

  private StaffList read(String text, Charset charset) throws IOException {
    return StaffList.read(
        Files.writeString(folder.resolve("staff.csv"), text, charset),
        SheetFormat.USUAL,
        null,
        null);
  }
}
