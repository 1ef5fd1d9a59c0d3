package org.chainmail.device.link;

import org.chainmail.device.host.Callback;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;

/** Puts one question to the authority. The answer comes inside a step. */
public interface AuthorityAsker {
  void ask(AuthorityRequest.Builder request, Callback<AuthorityReply> answer);
}
