package org.chainmail.scim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BadRequestsTest extends ProviderTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          400 | POST | /Users | {'userName': | not JSON
          400 | POST | /Users | [] | JSON object
          400 | POST | /Users | `` | JSON object
          400 | POST | /Users | {'displayName':'No One'} | userName
          400 | POST | /Users | {'userName':{'a':1}} | userName
          400 | POST | /Users | {'userName':'x','active':'perhaps'} | true or false
          400 | POST | /Users | {'userName':'x','displayName':'a\\u202Eb'} | control character
          400 | PATCH | /Users/ada | {} | Operations
          400 | PATCH | /Users/ada | {'Operations':[{'op':'move','path':'title','value':'x'}]} | add, remove or replace
          400 | PATCH | /Users/ada | {'Operations':[{'op':'remove'}]} | needs a path
          400 | PATCH | /Users/ada | {'Operations':[{'op':'remove','path':'userName'}]} | userName
          400 | PATCH | /Users/ada | {'Operations':[{'op':'add','path':'title[','value':'x'}]} | filter
          404 | PATCH | /Users/nobody | {'Operations':[]} | no such user
          404 | GET | /Users/idp | `` | no such user
          400 | GET | /Users?filter=userName+eq | `` | filter
          400 | GET | /Users?count=many | `` | whole number
          400 | POST | /Groups | {'members':[]} | needs a name
          400 | POST | /Groups | {'displayName':'W','members':[{'value':'ghost'}]} | ghost
          404 | PUT | /Groups/none | {'displayName':'W'} | no such group
          405 | DELETE | /Users | `` | not offered
          501 | POST | /Bulk | {} | not offered
          """)
  void eachNamesItsCauseAndChangesNothing(
      int status, String method, String path, String body, String cause) throws IOException {
    join("ada");

    assertThat(ask(status, method, path, body).path("detail").asString())
        .containsIgnoringCase(cause);
    assertThat(log()).hasSize(1);
  }

  @Test
  void anUnknownMemberHoldsUpNoneOfTheOthers() {
    String group =
        "/Groups/" + ask(201, "POST", "/Groups", "{'displayName':'W'}").path("id").asString();

    patch(
        400,
        group,
        "{'op':'add','path':'members','value':[{'value':'ghost'},{'value':'%s'}]}"
            .formatted(join("ada")));

    assertThat(members(group)).containsExactly("ada");
  }

  @Test
  void whatIsTooLargeIsRefused() {
    ask(413, "POST", "/Users", " ".repeat(7 << 20));
    ask(400, "POST", "/Users", "{'userName':'a','externalId':'%s'}".formatted("x".repeat(20_000)));
  }

  @Test
  void aTokenIsReplacedWithNoRestart() throws IOException {
    String old = token;
    token = "n".repeat(40);
    ask(401, "GET", "/Users", "");

    Files.writeString(root.resolve("tokens"), "\uFEFF" + token + "\r\n");

    await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> get("/Users"));
    token = old;
    ask(401, "POST", "/Users", "{'userName':'late'}");
  }

  @Test
  void racingChangesToOneUserAllLand() {
    join("ada");

    IntStream.range(0, 8)
        .parallel()
        .forEach(
            i ->
                patch(
                    200,
                    "/Users/ada",
                    "{'op':'add','path':'emails','value':[{'value':'m%d'}]}".formatted(i)));

    assertThat(get("/Users/ada").path("emails")).hasSize(8);
  }

  @Test
  void withoutTheAuthorityNothingIsCalledAbsent() {
    server.close();

    ask(503, "GET", "/Users?filter=userName+eq+%22ada%22", "");
    assertThat(last.headers().firstValue("Retry-After")).isPresent();
  }
}
