package org.chainmail.scim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.chainmail.wire.authority.PersonRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Requests in the forms that Microsoft documents, with and without its flag for compliance. */
class EntraTest extends ProviderTest {
  private static final String INES = "ines.roca@larkspur.example";
  private static final String USER = "/Users/" + INES;

  @BeforeEach
  void provisionInes() {
    assertThat(find("/Users", "userName eq '3f1c9e52-7d0b-4a55-9c11-0d5e8b7a6c21'"))
        .as("its test of the connection")
        .isEmpty();
    JsonNode made =
        ask(
            201,
            "POST",
            "/Users?aadOptscim062020",
            """
            {'schemas':['%1$s','%2$s'],'externalId':'iroca','userName':'Ines.Roca@Larkspur.example',
             'active':true,'meta':{'resourceType':'User'},'roles':[],'title':'Staff nurse',
             'emails':[{'primary':true,'type':'work','value':'Ines@larkspur.example'}],
             'addresses':[{'primary':true,'type':'work','streetAddress':'4 Mill Lane'}],
             'name':{'formatted':'Inés Roca','familyName':'Roca','givenName':'Inés'},
             '%2$s':{'department':'Renal','employeeNumber':'4471','manager':{'value':'x'}}}
            """
                .formatted(Users.SCHEMA, ENTERPRISE));
    assertThat(made.path("userName").asString())
        .as("as it was sent")
        .isEqualTo("Ines.Roca@Larkspur.example");
    assertThat(last.headers().firstValue("Location").orElseThrow()).endsWith(USER);
    assertThat(made).isEqualTo(get(USER));
  }

  @Test
  void aUserIsFoundByEachAttributeThatEntraMatchesBy() throws IOException {
    join("other");
    for (String filter :
        List.of(
            "userName eq 'INES.roca@larkspur.example'",
            "externalId eq 'iroca'",
            "emails[type eq 'work'].value eq 'ines@larkspur.example'",
            "emails[type eq 'work' and value eq 'ines@larkspur.example']",
            "emails.type eq 'work'",
            ENTERPRISE + ":employeeNumber eq '4471'",
            "id eq '%s' and active eq true".formatted(INES),
            "name.familyName sw 'Ro' or title eq 'Cook'")) {
      assertThat(find("/Users", filter)).as(filter).containsExactly(INES);
    }
    assertThat(find("/Users", "emails[type eq 'home'].value eq 'ines@larkspur.example'")).isEmpty();
    assertThat(person(INES))
        .extracting(
            PersonRecord::getName,
            PersonRecord::getTitle,
            PersonRecord::getDepartment,
            PersonRecord::getStaffNumber)
        .containsExactly("Inés Roca", "Staff nurse", "Renal", "4471");
    assertThat(get(USER).toString()).doesNotContain("Mill Lane");
  }

  @Test
  void attributesChangeOneByOneOrSeveralWithoutAPath() throws IOException {
    patch(
        200,
        USER,
        "{'op':'Replace','path':'name.familyName','value':'Vidal'}",
        "{'op':'Replace','path':'userName','value':'ines.vidal@larkspur.example'}",
        "{'op':'Add','path':'emails[type eq \\'work\\'].value','value':'vidal@larkspur.example'}",
        "{'op':'Replace','path':'emails[type eq \\'other\\'].value','value':'iv@larkspur.example'}",
        "{'op':'Add','path':'phoneNumbers[type eq \\'mobile\\'].value','value':'0700'}",
        "{'op':'Add','path':'%s:manager','value':'someone'}".formatted(ENTERPRISE),
        "{'op':'Remove','path':'title'}");
    assertThat(get(USER).path("emails").findValuesAsString("value"))
        .containsExactly("vidal@larkspur.example", "iv@larkspur.example");
    assertThat(person(INES).getName() + person(INES).getTitle()).isEqualTo("Inés Vidal");

    patch(
        200,
        USER,
        "{'op':'replace','value':{'name.givenName':'Agnès','title':'Sister','%s:department':'ICU'}}"
            .formatted(ENTERPRISE));

    assertThat(person(INES))
        .extracting(
            PersonRecord::getName,
            PersonRecord::getTitle,
            PersonRecord::getDepartment,
            PersonRecord::getLogin)
        .containsExactly("Agnès Vidal", "Sister", "ICU", "ines.vidal@larkspur.example");
    assertThat(find("/Users", "userName eq 'ines.vidal@larkspur.example'")).containsExactly(INES);
    assertThat(find("/Users", "userName eq '%s'".formatted(INES))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {"'False','True'", "false,true"})
  void aUserIsDisabledRestoredAndDeleted(String no, String yes) throws IOException {
    String active = "{'op':'Replace','path':'active','value':%s}";
    String binned =
        "{'op':'Replace','path':'userName','value':'%s%s'}".formatted("7".repeat(48), INES);

    assertThat(patch(200, USER, active.formatted(no), binned).path("active").booleanValue())
        .isFalse();
    assertThat(person(INES).getSuspendedMs()).isPositive();
    assertThat(
            patch(200, USER, "{'op':'Add','path':'title','value':'Sister'}")
                .path("active")
                .booleanValue())
        .isFalse();
    assertThat(patch(200, USER, active.formatted(yes)).path("active").booleanValue()).isTrue();
    assertThat(person(INES).getSuspendedMs()).isZero();

    ask(204, "DELETE", USER, "");
    assertThat(ask(404, "GET", USER, "").path("status").stringValue()).isEqualTo("404");
    ask(404, "DELETE", USER, "");
    assertThat(person(INES).getLeft()).isTrue();
    assertThat(log())
        .map(it -> it.substring(it.lastIndexOf(' ') + 1))
        .containsExactly("joins", "suspended", "changed", "enabled", "leaver");
  }

  @Test
  void aGuestHasAUserThatConversationsCanName() {
    String id = join("li_other.example#EXT#@larkspur.onmicrosoft.example");

    assertThat(get("/Users/" + id).path("userName").asString()).contains("#EXT#");
    assertThat(find("/Users", "userName eq 'li_other.example#EXT#@larkspur.onmicrosoft.example'"))
        .containsExactly(id);
  }

  @Test
  void removingMembersByValueOrByFilterLeavesTheRest() {
    String id =
        ask(
                201,
                "POST",
                "/Groups",
                "{'schemas':['%s','urn:example:legacy:Group'],'externalId':'g-17','displayName':'Ward 7','meta':{'resourceType':'Group'}}"
                    .formatted(Groups.SCHEMA))
            .path("id")
            .asString();
    String group = "/Groups/" + id;
    for (String user : List.of("a", "b", "c")) {
      patch(
          204,
          group,
          "{'op':'Add','path':'members','value':[{'$ref':null,'value':'%s'}]}"
              .formatted(join(user)));
    }

    patch(204, group, "{'op':'Remove','path':'members','value':[{'$ref':null,'value':'a'}]}");
    patch(204, group, "{'op':'Remove','path':'members','value':[]}");
    patch(204, group, "{'op':'remove','path':'members[value eq \\'b\\']'}");
    patch(204, group, "{'op':'Replace','path':'displayName','value':'Ward 7 East'}");

    assertThat(members(group)).containsExactly("c");
    assertThat(get(group + "?excludedAttributes=members").has("members")).isFalse();
    assertThat(find("/Groups", "displayName eq 'ward 7 east'")).containsExactly(id);
    assertThat(find("/Groups", "externalId eq 'g-17'")).containsExactly(id);
    assertThat(find("/Groups", "id eq '%s' and members[value eq 'c']".formatted(id)))
        .containsExactly(id);
    assertThat(find("/Groups", "id eq '%s' and members eq 'a'".formatted(id))).isEmpty();
    ask(409, "POST", "/Groups", "{'displayName':'WARD 7 East'}");
    ask(204, "DELETE", group, "");
    ask(404, "GET", group, "");
  }

  @Test
  void theSchemasNameOnlyWhatIsKept() {
    assertThat(get("/Schemas").path("Resources").findValuesAsString("name"))
        .contains("userName", "active", "department", "members")
        .doesNotContain("password", "manager");
    assertThat(get("/ServiceProviderConfig").path("patch").path("supported").booleanValue())
        .isTrue();
    assertThat(get("/ResourceTypes/Group").path("endpoint").asString()).isEqualTo("/Groups");
  }
}
