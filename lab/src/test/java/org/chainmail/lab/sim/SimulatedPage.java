package org.chainmail.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.chainmail.device.host.Callback;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.world.World;
import org.chainmail.page.PageHost;
import org.chainmail.page.PageService;
import org.chainmail.page.Reply;
import org.chainmail.page.Request;

/** What serves the page, on a simulated device. */
final class SimulatedPage implements PageHost {
  private record Answer(int status, String text) {}

  private final SimulatedDevice device;
  private final World world;
  private PageService service;

  SimulatedPage(SimulatedDevice device) {
    this.device = device;
    world = device.machine().world();
    device.run(core -> service = new PageService(core, this));
    world.runFor(Duration.ofSeconds(1));
  }

  JsonNode get(String target) throws IOException {
    return call("GET", target, new byte[0]);
  }

  void post(String target, Map<String, ?> body) throws IOException {
    post(target, new ObjectMapper().writeValueAsBytes(body));
  }

  void post(String target, byte[] body) throws IOException {
    var _ = call("POST", target, body);
  }

  private JsonNode call(String method, String target, byte[] body) throws IOException {
    List<Answer> answers = new ArrayList<>();
    service.handle(
        new Request(method, target, body),
        new Reply() {
          @Override
          public void last(int status, String type, byte[] bytes) {
            answers.add(new Answer(status, new String(bytes, UTF_8)));
          }

          @Override
          public void part(byte[] bytes, Runnable onTaken) {
            throw new AssertionError("a stream");
          }

          @Override
          public void abort() {
            throw new AssertionError("cut short");
          }

          @Override
          public void onGone(Runnable action) {}
        });
    for (int i = 0; i < 1200 && answers.isEmpty(); i++) {
      world.runFor(Duration.ofMillis(50));
    }
    assertThat(answers).as(target).singleElement().matches(answer -> answer.status == 200);
    return new ObjectMapper().readTree(answers.getFirst().text);
  }

  @Override
  public void step(Runnable work) {
    after(Duration.ZERO, work);
  }

  @Override
  public void after(Duration delay, Runnable work) {
    world.after(delay.toNanos(), () -> device.run(_ -> work.run()));
  }

  @Override
  public long nowMillis() {
    return Duration.ofNanos(world.nanoTime()).toMillis();
  }

  @Override
  public String localTime(long unixMillis) {
    return "when";
  }

  @Override
  public void drawQr(String text, Callback<List<String>> rows) {
    rows.fail("there is no screen");
  }

  @Override
  public void readQr(byte[] photo, Callback<String> text) {
    text.fail("there is no camera");
  }

  @Override
  public boolean isLocked() {
    return false;
  }

  @Override
  public void report(String what, Throwable cause) {
    throw new AssertionError(what, cause);
  }
}
