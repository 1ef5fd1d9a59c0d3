package org.chainmail.cluster.install;

import com.google.common.base.Ascii;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.Server.Kind;
import org.chainmail.consensus.link.RefusedException;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.placement.MapEdits;

/** What is unsafe in a layout that would nevertheless run. */
public final class Risks {
  private Risks() {}

  /** One sentence for each. */
  public static List<String> of(ClusterFile cluster) {
    List<String> risks = new ArrayList<>();
    replicas(cluster, risks);
    if (cluster.all(Kind.WITNESS).isEmpty()) {
      risks.add("There are no witnesses, so a lying relay may go unnoticed.");
    }
    majority(cluster.all(Kind.WITNESS), "witnesses", "messages wait", risks);
    majority(cluster.all(Kind.AUTHORITY), "authority's hosts", "the authority is down", risks);
    List<Host> gateways = cluster.all(Kind.NODE).stream().filter(Host::takesDevices).toList();
    if (gateways.stream().map(Host::place).distinct().count() == 1) {
      risks.add(
          "Every node that takes devices is in %s. If it is lost, nobody can connect."
              .formatted(gateways.getFirst().place()));
    }
    Multimaps.index(cluster.hosts(), it -> Ascii.toLowerCase(it.host()))
        .asMap()
        .forEach((machine, sharing) -> sharedMachine(machine, sharing, risks));
    return risks;
  }

  /** Judges the placement that the nodes would really make. */
  private static void replicas(ClusterFile cluster, List<String> risks) {
    ClusterMap map;
    try {
      map = MapEdits.found(cluster.init());
    } catch (RefusedException e) {
      throw new ClusterException(cluster.file() + ": " + e.getMessage() + ".", e);
    }
    if (map.getReplicas() == 1) {
      risks.add("Each shard has one replica. If its disk is lost, so are its messages.");
      return;
    }
    map.getGroupsMap().values().stream()
        .map(group -> group.getVotersList().stream().sorted().map(cluster::node).toList())
        .flatMap(replicas -> holdingHalf(replicas).stream())
        .findFirst()
        .ifPresent(
            crowd ->
                risks.add(
                    "Most of a shard's replicas (%s) are in %s. If it is lost, the shard stops and may lose messages."
                        .formatted(names(crowd), crowd.getFirst().place())));
  }

  private static void majority(List<Host> all, String what, String harm, List<String> risks) {
    if (!all.isEmpty() && all.stream().map(Host::place).distinct().count() < 3) {
      risks.add(
          "The %s (%s) are in fewer than three zones. The loss of one zone can mean that %s."
              .formatted(what, names(all), harm));
    }
  }

  private static List<List<Host>> holdingHalf(List<Host> all) {
    return Multimaps.asMap(Multimaps.index(all, Host::place)).values().stream()
        .filter(together -> 2 * together.size() >= all.size())
        .toList();
  }

  private static void sharedMachine(String machine, Collection<Host> sharing, List<String> risks) {
    if (sharing.stream().map(Host::place).distinct().count() > 1) {
      risks.add(
          "%s run on %s, and so fail together, though their zones differ."
              .formatted(names(sharing), machine));
    }
    if (sharing.stream().map(it -> it.kind() == Kind.NODE).distinct().count() > 1) {
      risks.add(
          "%s run on %s. Whoever controls that relay node also controls what should check it."
              .formatted(names(sharing), machine));
    }
  }

  private static String names(Collection<Host> hosts) {
    return hosts.stream().map(Host::name).collect(Collectors.joining(", "));
  }
}
