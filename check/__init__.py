"""A black-box check of Hoska's promises, written without reading the implementation."""
