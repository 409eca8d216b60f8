"""A black-box audit of the promises. README.md lists them and describes the record."""
