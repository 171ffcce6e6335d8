"""An independent check of Dimora's guarantees. It uses only the CLI and the HTTP gateway."""
