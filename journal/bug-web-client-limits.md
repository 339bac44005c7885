# Roster labels, reloads and many tabs

Row K47, a wrong answer and a hang. Status: the hang is fixed.

Found in [the client trial](client-trial.md).

**Many tabs.** Each tab had its own event stream, so six took all of the browser's connections. Now a tab streams only while it holds one of two Web Locks,
and otherwise polls the feed. Sharing one stream would have made every tab depend on one that the browser may discard.
The test is "only two tabs keep a connection, and the others get the feed".

**Left**, with the expected failures `clients/roster_label_in_a_code_page_is_garbled` and `web/reload_loses_the_roster_of_a_form`:

- Windows-1252 roster labels show U+FFFD, because `parse_roster` decodes UTF-8. Contacts and their signed names are not
  affected. The file does not name its code page, so a fallback would show wrong letters for every other one.
- A reload loses a form's ticks, its roster file and a reduced photo's original. The browser asks before it reloads a form that has input.
