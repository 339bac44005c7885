# Roster labels, reloads and many tabs

Row K47, a wrong answer and a hang. Status: not reached.

Found in [the client trial](client-trial.md). There is no test of these three:

- Windows-1252 roster labels show U+FFFD, because `parse_roster` decodes UTF-8. Contacts and their signed names are not
  affected. The file does not name its code page, so a fallback would show wrong letters for every other one.
- A reload loses a form's ticks, its roster file and a reduced photo's original, because only text fields are stored.
- About six tabs exhaust the browser's connections, because each has its own event stream.
