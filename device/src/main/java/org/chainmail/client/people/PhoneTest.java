package org.chainmail.client.people;

/**
 * What has come of a user's test call. Only they can tell whether a phone then made a sound.
 *
 * @param phones how many of their devices had asked to be woken
 * @param taken for how many a push service has taken the call
 * @param failed for how many one has not
 * @param includesThisDevice whether this device is among the phones
 * @param isLost whether the authority knows of no such test, as after its restart
 */
public record PhoneTest(
    int phones, int taken, int failed, boolean includesThisDevice, boolean isLost) {
  public boolean isOver() {
    return isLost || taken + failed >= phones;
  }

  public boolean hasPassed() {
    return phones > 0 && taken == phones;
  }

  public String describe() {
    if (isLost) {
      return "The test was interrupted. Try again.";
    }
    if (phones == 0) {
      return "No phone would ring: none of your devices is set to be woken. On your phone, press “Wake me for messages”.";
    }
    if (!isOver()) {
      return "Lock your phone and put it away. It should ring in ten seconds, with “Urgent message”.";
    }
    String which =
        phones == 1
            ? "your phone"
            : "%d of your %d devices".formatted(hasPassed() ? taken : failed, phones);
    return hasPassed()
        ? "The call has gone out to %s. If you did not hear it, you would miss a real one: check silent mode, Do Not Disturb and the browser's notifications."
            .formatted(which)
        : "The push service did not take the call for %s. Open Chainmail there and try again, and keep your pager meanwhile."
            .formatted(which);
  }
}
