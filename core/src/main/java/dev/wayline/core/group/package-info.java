/**
 * Groups of messages, and the protocol that detects their end. A group is stored in its
 * <em>home</em> root. Each partition that has had one of its messages is a <em>member</em>, and
 * counts them in a <em>tally</em>, in the commits that change them.
 *
 * <ol>
 *   <li><b>Join</b>: the home commits a member before that stores the group's first message.
 *   <li><b>Report</b>: a member sends its committed tally to the home, a few times a second.
 *   <li><b>Round</b>: the home sends the group's phase to all members, which commit it and return
 *       their tallies. A closed group ends after a round that found every message done, and every
 *       tally as it was before the round.
 * </ol>
 *
 * <p>A follow-up is counted where its task ends, and so is pending while it is in transit.
 */
@NullMarked
package dev.wayline.core.group;

import org.jspecify.annotations.NullMarked;
