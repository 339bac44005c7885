"""The support library of the scripts: `client` and `common` for all, and a module per subject."""
