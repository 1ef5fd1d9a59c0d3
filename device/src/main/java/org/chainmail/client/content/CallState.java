package org.chainmail.client.content;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.Message;
import org.chainmail.protocol.UserId;

/**
 * The whole state of one urgent message's call. Readers are shown its answers, and the authority is
 * told the rest, so those who are called are those who are outstanding.
 *
 * @param named the outstanding who are called by name, and not for holding a role
 * @param bound those of them whom nobody else's answer releases
 * @param role the role that it still calls
 * @param escalated whether that has gone on to the backup
 * @param over whether it calls nobody, and would not call a newcomer either
 * @param alert if it is one. It then calls only those of the named who are bound or on duty
 */
public record CallState(
    Acknowledgements answers,
    List<UserId> named,
    List<UserId> bound,
    Optional<UserId> role,
    boolean escalated,
    boolean over,
    Optional<AlertState> alert) {
  /** On an author's own acknowledgement: they have reached people in another way. */
  public static final Extension REACHED = Extension.of("reached", new byte[0]);

  /** Orders the entries of a call's own part, and of those that continue it after restores. */
  public static long position(int restoresSince, long index) {
    return ((long) restoresSince << 40) + index;
  }

  static CallState ended(Acknowledgements answers) {
    return new CallState(
        answers, List.of(), List.of(), Optional.empty(), false, true, Optional.empty());
  }

  /**
   * An open alert calls its readers, and any version calls those who took an earlier one.
   *
   * @param acknowledgements each spares only its author, and takes nothing
   */
  static CallState ofAlert(
      Message call,
      Optional<AlertState> alert,
      List<Message> acknowledgements,
      List<UserId> readers,
      List<UserId> earlierTakers) {
    List<Message> answers = new ArrayList<>(acknowledgements);
    alert.flatMap(AlertState::taking).ifPresent(it -> answers.addFirst(it.remark()));
    List<Message> given = List.copyOf(Acknowledgements.firstOfEach(call, answers).values());
    Set<UserId> spared = new HashSet<>(Lists.transform(given, Message::author));
    alert.flatMap(AlertState::givenBack).ifPresent(it -> spared.add(it.author()));
    boolean isOpen = alert.filter(AlertState::isOpen).isPresent();
    List<UserId> owing =
        readers.stream()
            .filter(user -> !spared.contains(user) && (isOpen || earlierTakers.contains(user)))
            .sorted()
            .toList();
    return new CallState(
        new Acknowledgements(given, owing, List.of()),
        owing,
        owing.stream().filter(earlierTakers::contains).toList(),
        Optional.empty(),
        false,
        !isOpen && owing.isEmpty(),
        alert);
  }
}
