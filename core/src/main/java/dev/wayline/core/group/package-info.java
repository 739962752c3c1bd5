/**
 * Groups of messages, and the protocol that detects their end. A group is stored in its <em>group
 * root</em> root. Each partition that has had one of its messages is a <em>member</em>, and counts
 * them in a <em>count record</em>, in the commits that change them.
 *
 * <ol>
 *   <li><b>Join</b>: the group root commits a member before that stores the group's first message.
 *   <li><b>Report</b>: a member sends its committed count record to the group root, a few times a
 *       second.
 *   <li><b>Round</b>: the group root sends the group's phase to all members, which commit it and
 *       return their count records. A closed group ends after a round that found every message
 *       done, and every count record as it was before the round.
 * </ol>
 *
 * <p>A follow-up is counted where its task ends, and so is pending while it is in transit.
 */
@NullMarked
package dev.wayline.core.group;

import org.jspecify.annotations.NullMarked;
