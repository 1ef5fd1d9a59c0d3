package org.chainmail.web.worker;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.ChainmailException;
import org.chainmail.device.spare.Stay;
import org.chainmail.protocol.UserId;

/**
 * Stays that a spare key has opened, though it could not sign in. If it has been replaced, no other
 * key opens them, so they wait in memory for the sign-in that follows.
 */
final class StrandedStays {
  private final List<Stay.Unlocked> stays = new ArrayList<>();

  /** Gives what to tell the user. */
  ChainmailException onRefused(List<Stay.Unlocked> opened, ChainmailException why) {
    if (opened.isEmpty()) {
      return why;
    }
    stays.clear();
    stays.addAll(opened);
    return new ChainmailException(
        why.getMessage()
            + ". If you have a newer spare key, use it now, and anything that you left unsent here comes back."
            + " If that needs the sign-in service, give both keys again afterwards.",
        why);
  }

  /** Those of this user, and then her others, each once. Anyone else's are forgotten. */
  List<Stay.Unlocked> before(List<Stay.Unlocked> opened, UserId user) {
    List<Stay.Unlocked> all = new ArrayList<>(stays);
    stays.clear();
    all.removeIf(
        stay ->
            !stay.signer().certificate().subject().equals(user)
                || opened.stream()
                    .anyMatch(it -> it.signer().certificate().equals(stay.signer().certificate())));
    all.addAll(opened);
    return all;
  }
}
