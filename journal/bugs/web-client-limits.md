# Roster labels, reloads and many tabs

Row K47, a wrong answer and a hang. Status: partly fixed.

Found in [the client trial](../client-trial.md).

**Many tabs.** Each tab had its own event stream, so six took all of the browser's connections. Now a tab streams only while it holds one of two Web Locks,
and otherwise polls the feed. Sharing one stream would have made every tab depend on one that the browser may discard.
The test is "only two tabs keep a connection, and the others get the feed".

**Roster labels** in Windows-1252 showed U+FFFD. The file does not name its code page, so a fallback would show wrong letters for every other one. Such a label now
names the cause. Contacts and their signed names are not affected. Test: `tests/reproductions/clients/roster_label_in_a_code_page_is_garbled`.

**A reload** lost a form's rosters and ticked people. They are now in the tab's session storage until the form closes. So are a readmission and the admin role.
A reduced photo's original is not stored, because it has the position. Tests: `tests/reproductions/web/reload_loses_the_roster_of_a_form`, "a reloaded form keeps Readmit and the admin role",
and the expected failure `tests/reproductions/web/reload_loses_the_original_of_a_photo`.
