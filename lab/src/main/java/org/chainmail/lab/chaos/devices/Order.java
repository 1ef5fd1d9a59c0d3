package org.chainmail.lab.chaos.devices;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.util.List;
import java.util.Map;

/** What a {@link HostMain} is told to have a device do. Conversations go by their full ids. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "order")
public sealed interface Order {
  ObjectMapper JSON =
      JsonMapper.builder().registerSubtypes(Order.class.getDeclaredClasses()).build();

  /** The ways in which a message can be sent. */
  enum Manner {
    PLAIN,
    STRICT,
    THEN_CANCEL
  }

  String device();

  /**
   * Starts an enrolled device.
   *
   * @param relays each node's advertised address, with its name and where to dial it
   */
  record Open(String device, String user, String home, Map<String, Relay> relays) implements Order {
    public record Relay(String node, String dial) {}
  }

  record Close(String device) implements Order {}

  /** Founds a conversation in which everybody is an admin. */
  record Found(String device, String title, List<String> members) implements Order {}

  record Send(String device, String conversation, long number, int length, Manner manner)
      implements Order {}

  record Replace(String device, String conversation, String removed, String added)
      implements Order {}

  /**
   * Reports each readable message in the device's store that has not been read back yet.
   *
   * @param pending sends whose outcome to report too, as a crash may have swallowed it
   * @param changes the ids of the device's foundings and changes of members
   * @param orders goes into the answer, an {@link org.chainmail.lab.checker.Observation.Undecided}
   */
  record ReadBack(String device, List<String> pending, List<String> changes, long orders)
      implements Order {}
}
