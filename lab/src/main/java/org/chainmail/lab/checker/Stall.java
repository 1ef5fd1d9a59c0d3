package org.chainmail.lab.checker;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.lab.checker.Observation.Connected;
import org.chainmail.lab.checker.Observation.Opened;
import org.chainmail.lab.checker.Observation.Saved;
import org.chainmail.lab.checker.Observation.Sending;

/**
 * How long one send took to be saved.
 *
 * @param node the node to which its device was connected when it began
 */
public record Stall(String send, String device, String node, long began, long millis) {
  /** Stands for the node of a device that is not connected. */
  public static final String OFFLINE = "none";

  /** One for each saved send, unless its own device restarted in the meantime. */
  public static List<Stall> of(EventIndex ledger) {
    List<Stall> stalls = new ArrayList<>();
    Map<String, String> nodeOfDevice = new HashMap<>();
    Map<String, Stall> waiting = new HashMap<>();
    for (Observation event : ledger.events()) {
      switch (event) {
        case Connected connected -> nodeOfDevice.put(connected.device(), connected.node());
        case Opened opened -> waiting.values().removeIf(s -> s.device.equals(opened.device()));
        case Sending sending -> {
          String node = nodeOfDevice.getOrDefault(sending.device(), OFFLINE);
          waiting.put(
              sending.send(), new Stall(sending.send(), sending.device(), node, sending.at(), 0));
        }
        case Saved saved -> {
          Stall open = waiting.remove(saved.send());
          if (open != null) {
            long millis = saved.at() - open.began;
            stalls.add(new Stall(open.send, open.device, open.node, open.began, millis));
          }
        }
        default -> {}
      }
    }
    return stalls;
  }

  public static Optional<Stall> longest(Collection<Stall> stalls) {
    return stalls.stream().max(Comparator.comparingLong(Stall::millis));
  }
}
