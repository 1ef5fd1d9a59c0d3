package org.chainmail.authority.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing here opens a connection. */
class WebProxyTest {
  @ParameterizedTest
  @CsvSource({
    "'', https://push.example/a, HTTP",
    "'', https://localhost:8443/, DIRECT",
    "'', https://[::1]/, DIRECT",
    "'', http://node.example/ready, DIRECT",
    "'', socket://node.example:7400, DIRECT",
    "*, https://push.example/, DIRECT",
    "'a.example, .Ward.example', https://login.ward.example/, DIRECT",
    "*.ward.example, https://login.ward.example/, DIRECT",
    "ward.example, https://award.example/, HTTP",
    "ward.example:443, https://ward.example/, DIRECT",
    "ward.example:8443, https://ward.example/, HTTP"
  })
  void onlyHttpsThatIsNotExemptTakesTheProxy(String exempt, URI target, Proxy.Type way) {
    URI proxy = WebProxy.parse("proxy.example:3128").orElseThrow();

    assertThat(new WebProxy(proxy, exempt, ProxySelector.of(null)).select(target))
        .extracting(Proxy::type)
        .containsExactly(way);
  }

  @ParameterizedTest
  @ValueSource(strings = {"socks5://proxy.example:1080", "http://", "a b", "proxy.example:99999"})
  void whatJavaCannotUseIsNoProxy(String named) {
    assertThat(WebProxy.parse(named)).isEmpty();
  }
}
