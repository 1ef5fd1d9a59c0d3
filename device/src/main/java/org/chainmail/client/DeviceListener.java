package org.chainmail.client;

import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Receipt;

/**
 * Hears about all of a device's conversations. Calls come in order on the device's thread, after
 * what they report is on disk. They may call the library, but must not block or wait for it.
 */
public interface DeviceListener {
  /** How many entries a device goes back for those that it missed before it met a conversation. */
  int LOOK_BACK = 10_000;

  /** Each new message once, in the ward's order across restores, this device's own included. */
  default void onMessage(Message message) {}

  /**
   * The key has come for a message that {@link #onMessage} gave as {@code AWAITING_KEY}, perhaps
   * before a restart. Later messages may have been given meanwhile, so mind its index.
   */
  default void onUnlocked(Message message) {}

  default void onMembershipChange(MembershipChange change) {}

  /**
   * These entries came after the user's admission and will not be announced. The device met the
   * conversation more than {@link #LOOK_BACK} entries after them, or the relay did not supply them.
   * {@code Conversation.from} can still read them. Those that a restore lost are announced if they
   * are handed back, after later ones.
   */
  default void onGap(ConversationId conversation, long from, long through) {}

  /** A send was saved or refused, even one from before a restart. */
  default void onSettled(ConversationId conversation, SendId send, Outcome outcome) {}

  /** Its {@link Summary}, its unsent messages or its keys may be different now. */
  default void onChanged(ConversationId conversation) {}

  default void onAlarm(ConversationId conversation, Alarm alarm) {}

  /** Every authentic receipt that a relay node sends, whether or not it fits the chain. */
  default void onReceipt(Receipt receipt) {}

  /** What {@code Device.colleagues} gives for somebody is different now. */
  default void onPeopleChanged() {}

  /** A role has been handed over or has a new rota, or the authority has decreed something else. */
  default void onRolesChanged() {}

  /** The user has muted or unmuted something, or gone off duty or come back, on any device. */
  default void onAttentionChanged() {}

  /** Such as of a new device in this user's name. It comes at each opening until dismissed. */
  default void onNotice(Notice notice) {}

  /** The device can do no more, and must be opened again. {@code Device.trouble} says why. */
  default void onStopped() {}

  /** The hospital has moved to a feature level past this release, which now stays offline. */
  default void onOutdated() {}

  default void onConnection(boolean online) {}

  /**
   * After each connection, once the device has verified all that the relay listed, and listeners
   * have heard of it. That leaves out a conversation to which the device has no key yet.
   */
  default void onCaughtUp() {}
}
