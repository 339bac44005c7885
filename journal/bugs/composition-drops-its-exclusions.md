# A composition drops its exclusions, or keeps them too long

No row. Status: fixed. An independent tester (a model) of the clients found the first two by reading, and ran the third.

| Rank | How it showed | Cause | Fix |
|---|---|---|---|
| 1 | A user who was added during an edit read the draft. | A `PUT` with the list from before the addition counted as consent. | Consent needs `expected_version`, or an earlier `PUT` that listed the user. |
| 1 | The file of an edited draft reached a later joiner if its caption was sent first. | Each send cleared the list. | The list stays while a file does. |
| 2 | After the caption and then the file were removed, new messages were refused. | Only a `PUT` discarded the list of an empty composition. | The removal of a file does too. |

The third fix is not in the engine, and the web client passes `keep_exclusions`. Otherwise, cutting the caption, replacing the file and pasting the caption
would have lifted the restriction.

**Cost.** A file that is attached during the send of an edited draft gets its restriction.

**Tests.** `edited_draft_needs_consent_for_a_user_who_joined_during_the_edit`, which had used the outdated list as its consent;
`edited_file_keeps_its_exclusions_when_the_caption_is_sent_first`; `tests/reproductions/clients/cleared_edit_of_a_file_blocks_later_messages`.

**A further case.** An independent tester (a model) found that a `PUT` of only the text, and then a send with the outdated list, still reached the joiner (rank 1).
The API filled in the stored list, which counted as the caller's. Such a `PUT` now calls `update_composition_content`, which marks no user as seen.
Test: `tests/reproductions/clients/text_only_update_counts_as_consent`.
