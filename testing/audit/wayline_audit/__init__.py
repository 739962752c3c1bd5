"""An independent check of the promises in the documentation of Wayline."""
