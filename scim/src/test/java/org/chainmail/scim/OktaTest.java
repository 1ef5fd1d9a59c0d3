package org.chainmail.scim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Requests in the forms that Okta documents, for both kinds of its integrations. */
class OktaTest extends ProviderTest {
  private static final String USER = "/Users/femi@larkspur.example";

  private static String femi(String surname, String more) {
    return """
        {'schemas':['%s'],'userName':'femi@larkspur.example','locale':'en-GB','groups':[],
         'name':{'givenName':'Femi','middleName':'','familyName':'%s'},'password':'placeholder-81',
         'emails':[{'primary':true,'value':'femi@larkspur.example','type':'work'}],
         'externalId':'00u7k2m9q4TzXw1Lb5d6'%s}
        """
        .formatted(Users.SCHEMA, surname, more);
  }

  @Test
  void aUserIsMadeOnceReplacedWholeAndDeactivatedEitherWay() throws IOException {
    assertThat(
            get("/Users?filter=userName%20eq%20%22femi%40larkspur.example%22&startIndex=1&count=100")
                .path("Resources"))
        .isEmpty();
    ask(201, "POST", "/Users", femi("Ade", ",'active':true,'title':'Porter'"));
    assertThat(
            ask(409, "POST", "/Users", femi("Ade", ",'active':true,'title':'Porter'"))
                .path("scimType")
                .asString())
        .isEqualTo("uniqueness");

    ask(
        200,
        "PUT",
        USER,
        femi(
            "Bello", ",'id':'femi@larkspur.example','active':true,'meta':{'resourceType':'User'}"));
    assertThat(
            person("femi@larkspur.example").getName() + person("femi@larkspur.example").getTitle())
        .isEqualTo("Femi Bello");

    assertThat(
            patch(200, USER, "{'op':'replace','value':{'active':false}}")
                .path("active")
                .booleanValue())
        .isFalse();
    assertThat(ask(200, "PUT", USER, femi("Bello", "")).path("active").booleanValue())
        .as("unsaid")
        .isFalse();
    assertThat(ask(200, "PUT", USER, femi("Bello", ",'active':true")).path("active").booleanValue())
        .isTrue();
    patch(200, USER, "{'op':'replace','value':{'password':'placeholder-82'}}");
    ask(200, "PUT", USER, femi("Bello", ",'active':false"));

    assertThat(person("femi@larkspur.example").getSuspendedMs()).isPositive();
    assertThat(log()).as("only what changed something").hasSize(5);
    assertThat(Files.readString(root.resolve("authority/directory"), StandardCharsets.ISO_8859_1))
        .contains("Bello")
        .doesNotContain("placeholder");
  }

  @Test
  void anImportReadsEveryoneOnceInPages() {
    List<String> made = IntStream.range(0, 23).mapToObj(i -> join("u" + i)).toList();
    List<String> read = new ArrayList<>();

    for (int start = 1; start <= 31; start += 10) {
      JsonNode page = get("/Users?startIndex=%d&count=10".formatted(start));
      assertThat(List.of(page.path("totalResults").intValue(), page.path("startIndex").intValue()))
          .containsExactly(23, start);
      read.addAll(page.path("Resources").findValuesAsString("id"));
    }

    assertThat(read).containsExactlyInAnyOrderElementsOf(made);
    assertThat(get("/Users?count=0").path("Resources")).isEmpty();
  }

  @Test
  void aGroupIsPushedByPatchOrByPut() {
    List.of("a", "b", "c").forEach(this::join);
    String id =
        ask(201, "POST", "/Groups", "{'displayName':'Theatres','members':[]}")
            .path("id")
            .asString();
    String group = "/Groups/" + id;

    patch(
        204,
        group,
        "{'op':'replace','path':'members','value':[{'value':'a','display':'a'},{'value':'b'}]}");
    patch(
        204,
        group,
        "{'op':'replace','value':{'id':'%s','displayName':'Theatres 2'}}".formatted(id));
    patch(
        204,
        group,
        "{'op':'remove','path':'members[value eq \\'a\\']'}",
        "{'op':'add','path':'members','value':[{'value':'c'}]}");
    assertThat(members(group)).containsExactly("b", "c");

    ask(200, "PUT", group, "{'displayName':'Theatres 3','members':null}");
    assertThat(members(group)).containsExactly("b", "c");
    ask(200, "PUT", group, "{'displayName':'Theatres 3','members':[{'value':'a'}]}");
    assertThat(get("/Groups?startIndex=1&count=100").findValuesAsString("value"))
        .containsExactly("a");
  }
}
