package dev.wayline.core.cluster.membership;

import dev.wayline.core.proto.Members.Member;

/** Receives the entries of the member list. */
interface MemberListener {
  /** {@code mayBeStale} means that the list lacks this process, and so may be older than it. */
  void acceptMember(Member member, boolean mayBeStale);
}
